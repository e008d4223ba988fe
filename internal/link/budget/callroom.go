package budget

import "time"

// photosYieldFor outlasts the pause between two questions of a caller of CallRoom.
const photosYieldFor = time.Second

// CallRoom returns how many bytes the epoch's budget has left for dispatches. If that is less than wanted, photos wait for a moment,
// since they would take the room that the caller waits for.
func (a *Account) CallRoom(wanted int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	room := a.windowRoom(Dispatch)
	if room < int64(wanted) {
		a.photosYieldUntil = time.Now().Add(photosYieldFor)
	}
	return int(room)
}
