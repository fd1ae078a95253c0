package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
)

// ErrUnfit means that a bucket has broken a rule of Bucket.
var ErrUnfit = errors.New("the bucket cannot hold a store safely")

// Check tries a bucket's conditional write and its consistency, with one small object. It returns ErrUnfit if the bucket
// breaks a rule, and another error if it could not tell. It cannot tell whether a server syncs.
func Check(ctx context.Context, b Bucket) error {
	key := "check-" + rand.Text()
	defer func() { _ = b.Delete(ctx, key) }() // One that stays is in nobody's way.

	const racers = 4
	results := make([]error, racers+1)
	var race sync.WaitGroup
	for i := range racers {
		race.Go(func() { results[i] = b.Create(ctx, key, []byte{byte(i)}) })
	}
	race.Wait()
	last := b.Create(ctx, key, []byte{racers})
	if last != nil && !errors.Is(last, ErrExists) {
		return fmt.Errorf("trying a conditional write (If-None-Match: *): %w", last)
	}
	results[racers] = last

	var winners []byte
	for i, err := range results {
		if err == nil {
			winners = append(winners, byte(i))
		}
	}
	if len(winners) > 1 {
		return fmt.Errorf("%w: it ignores If-None-Match, and let %d writers create one key", ErrUnfit, len(winners))
	}
	if last == nil {
		return fmt.Errorf("trying a conditional write (If-None-Match: *), of which none was refused: %w", errors.Join(results...))
	}

	content, err := ReadAll(ctx, b, key)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: it calls an object absent just after storing it", ErrUnfit)
	}
	if err != nil {
		return err
	}
	// There is no known winner if its reply was lost.
	if len(winners) == 1 && !bytes.Equal(content, winners) {
		return fmt.Errorf("%w: a write that it refused replaced the object", ErrUnfit)
	}
	listed, err := ListAll(ctx, b, key)
	if err != nil {
		return err
	}
	if len(listed) != 1 {
		return fmt.Errorf("%w: it does not list an object just after storing it", ErrUnfit)
	}
	return nil
}
