package memo

import "time"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var today = time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
