// Package contain turns a panic into an error, for work that changes nothing
// which its caller goes on to rely on.
package contain

import (
	"fmt"
	"runtime/debug"
)

// Panic is a panic that has been caught.
type Panic struct {
	Value any
	// Stack is that of the goroutine in which it began.
	Stack []byte
}

func (p *Panic) Error() string { return fmt.Sprintf("panic: %v\n%s", p.Value, p.Stack) }

// Run returns the error of work, or a *Panic. One that work passes on keeps its first stack.
func Run(work func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Panic:
			err = value
		default:
			err = &Panic{value, debug.Stack()}
		}
	}()
	return work()
}
