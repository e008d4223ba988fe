package homeward

// One decision can name a thousand rows, and take more than a thin link's budget. The calls share its lane, so
// such an Answer travels in pieces. The hub asks for each after the first with an empty question.

// pieceByte begins a piece, and no Answer, since no packed list is one byte long. The next byte is 1 if more follow.
const pieceByte = 1

// Cut returns the next piece of an encoded Answer, with at most size bytes of it, and the rest.
func Cut(answer []byte, size int) (piece, rest []byte) {
	if len(answer) <= size {
		return append([]byte{pieceByte, 0}, answer...), nil
	}
	return append([]byte{pieceByte, 1}, answer[:size]...), answer[size:]
}

// Join adds a message to the pieces before it, and reports whether that completes an encoded Answer. One that came whole is returned as it is.
func Join(before, message []byte) (answer []byte, isWhole bool) {
	if len(message) < 2 || message[0] != pieceByte {
		return message, true
	}
	answer = append(before, message[2:]...)
	return answer, message[1] == 0 || len(answer) > mostUnpacked
}
