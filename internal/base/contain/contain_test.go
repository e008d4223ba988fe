package contain

import (
	"errors"
	"testing"
)

func TestAPanicOnAnotherGoroutineIsReturnedAndCountedOnce(t *testing.T) {
	before, _ := Caught()
	err := Run(func() error {
		var work Group
		work.Go(func() error { panic("planted") })
		panic(work.Wait())
	})
	var p *Panic
	if after, first := Caught(); !errors.As(err, &p) || p.Value != "planted" || after != before+1 || first == nil {
		t.Errorf("%d panics are counted, and the error is %v", after-before, err)
	}
}
