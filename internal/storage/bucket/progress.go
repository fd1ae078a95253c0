package bucket

import "context"

type progressKey struct{}

// WithProgress returns a context whose listings call progress after each page, even an empty one.
func WithProgress(ctx context.Context, progress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progress)
}

// NoteProgress is for a Bucket whose listing has got further.
func NoteProgress(ctx context.Context) {
	progress, ok := ctx.Value(progressKey{}).(func())
	if ok {
		progress()
	}
}
