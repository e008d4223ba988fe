package build

import "testing"

func TestTheDialectIsANumber(t *testing.T) {
	if Dialect() == 0 {
		t.Errorf("%q is not from 1 to 255", dialect)
	}
}
