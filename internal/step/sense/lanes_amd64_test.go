package sense

import "testing"

func TestAProcessorWithoutVNNIGivesThePlainNumbers(t *testing.T) {
	defer func(had bool) { hasVNNI = had }(hasVNNI)
	hasVNNI = false
	TestThisProcessorGivesThePlainNumbers(t)
}
