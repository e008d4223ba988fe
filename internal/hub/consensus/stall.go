package consensus

import (
	"errors"
	"time"
)

// stallTimeout is how long one write may take before the hub makes way for another.
// Raft's heartbeats do not touch the disk, so a leader whose disk hangs would otherwise never be replaced.
// It is far above a slow disk's, since the next leader's may be no faster,
// and leaves time for an election within the 10 s that a ranking may take after a hub's failure.
const stallTimeout = 7 * time.Second

var errStalled = errors.New("this hub's disk does not finish a write")
