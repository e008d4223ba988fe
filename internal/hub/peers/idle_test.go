package peers

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteThatIsNotTakenEndsLongBeforeItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		conn, began := &patientConn{Conn: near}, time.Now()
		_ = conn.SetDeadline(began.Add(time.Hour))
		if _, err := conn.Write(make([]byte, slowestRate)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) > 2*idleTimeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestOnlyARequestThatStopsArrivingEndsAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			for range 2 {
				time.Sleep(time.Hour)
				_, _ = far.Write([]byte{1})
				_, _ = far.Read(make([]byte, 1))
			}
		}()
		conn, data := &servedConn{Conn: near}, make([]byte, 1)
		_, first := conn.Read(data)
		_, replied := conn.Write(data)
		_, second := conn.Read(data)
		if err := errors.Join(first, replied, second); err != nil {
			t.Fatal("between requests:", err)
		}
		if _, err := conn.Read(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("within a request:", err)
		}
		near.Close()
	})
}
