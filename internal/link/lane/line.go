package lane

import "time"

// Line is the way that a lane shares with other traffic. The lane tells it what befalls
// its packets, and learns from it when silence is more likely a queue than a loss.
type Line interface {
	// Mark returns the place in the line's order of the packet that is sent next.
	Mark() Mark
	Arrived(now time.Time, s Sample)
	// TimedOut takes the mark of the first packet of a silence.
	TimedOut(now time.Time, m Mark)
	Crowd(now time.Time) Crowd
}

// Mark is for a Line to read.
type Mark [2]int64

// Sample describes the trip of a packet that has been acknowledged.
type Sample struct {
	Mark   Mark
	SentAt time.Time
	// Size is about its IP bytes.
	Size int
	// Airtime is the part of RoundTrip that the link's declared rate explains.
	RoundTrip, Airtime time.Duration
	// OneWay is the way there, plus the unknown difference between the two ends' clocks.
	OneWay Tick
	// AfterLoss says that a packet was lost shortly before it. Oldest is the first that had been unanswered.
	AfterLoss bool
	Oldest    Mark
}

// Crowd is how full a Line is.
type Crowd struct {
	// Queue is how long packets have lately waited on their way there and back, or zero if they have not.
	Queue time.Duration
	// Swamped says that the queue is seconds long now, or most links of the line are in trouble, so that it has no room for spare pieces.
	Swamped bool
	// Waited says that the lane has had to wait its turn, so others wait for what it sends.
	Waited bool
	// Fleet is how long the hub's line takes to carry an acknowledgement for each cloudlet. They all answer at one moment.
	Fleet time.Duration
}

// AckWait is how long an acknowledgement may wait at the hub, since they get half of a busy line.
func (c Crowd) AckWait() time.Duration { return 2 * c.Fleet }

// Tick is a reading of a clock that wraps around every two minutes.
type Tick uint16

// TickLength is the time from one Tick to the next.
const TickLength = 2 * time.Millisecond

func tickOf(t time.Time) Tick { return Tick(t.UnixNano() / int64(TickLength)) }

// Sub returns the time from an earlier reading.
func (t Tick) Sub(earlier Tick) time.Duration { return time.Duration(int16(t-earlier)) * TickLength }

// alone is the Line of a lane that shares nothing.
type alone struct{}

func (alone) Mark() Mark                { return Mark{} }
func (alone) Arrived(time.Time, Sample) {}
func (alone) TimedOut(time.Time, Mark)  {}
func (alone) Crowd(time.Time) Crowd     { return Crowd{} }
