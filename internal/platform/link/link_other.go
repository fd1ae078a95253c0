//go:build !linux

package link

import "time"

func roundTrip(uintptr) time.Duration { return 0 }
