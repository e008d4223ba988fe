package link

import "time"

// CallingTime is long enough for any cloudlet that is in reach to notice a hub and call it.
func CallingTime(epoch time.Duration) time.Duration { return min(epoch+4*time.Second, time.Minute) }
