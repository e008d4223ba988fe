package consensus

// twice makes a short call that may be repeated, and returns the first answer. Between far hubs it does so on two
// connections at once, since TCP takes over a round trip to repeat a lost packet, and nothing follows it to show the loss.
func twice[Reply any](isFar bool, reply *Reply, call func(*Reply) error) error {
	if !isFar {
		return call(reply)
	}
	type answer struct {
		reply Reply
		err   error
	}
	answers := make(chan answer, 2)
	for range cap(answers) {
		go func() {
			var a answer
			a.err = call(&a.reply)
			answers <- a
		}()
	}
	a := <-answers
	if a.err != nil {
		a = <-answers
	}
	*reply = a.reply
	return a.err
}
