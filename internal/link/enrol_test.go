package link

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestACloudletIsEnrolledWhileTheHubRuns(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		r.startHub()
		began := time.Now()
		s := r.add(64, 12_000, satellite(64, 0))
		for range 2 {
			if err := r.hub.Enrol(s.Enrolled); err != nil {
				t.Fatal(err)
			}
		}
		twin := s.Enrolled
		if twin.ID = "twin"; r.hub.Enrol(twin) == nil {
			t.Error("one key was enrolled twice")
		}
		up, down := s.connect(5 * time.Second)
		r.pass(up, down, 2000, time.Second)
		time.Sleep(10 * time.Second)
		sent, received := int64(s.down.since(began)), int64(s.up.since(began))
		want := Usage{SentEpoch: sent, SentDay: sent, ReceivedEpoch: received, ReceivedDay: received, BudgetBytes: 12_000}
		if got := r.hub.Usage(s.ID); got != want {
			t.Errorf("the hub counts %+v, and the network %+v", got, want)
		}
		if got := s.dialer.Usage(); got.SentEpoch != received || got.ReceivedDay != sent {
			t.Errorf("the cloudlet counts %+v, and the network %+v the other way", got, want)
		}
	})
}

func TestARestartDoesNotRefillTheBudgetOfACloudletEnrolledLater(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		r.startHub()
		s := r.add(64, 12_000, satellite(64, 0))
		for range 2 {
			if err := r.hub.Enrol(s.Enrolled); err != nil {
				t.Fatal(err)
			}
			_, down := s.connect(2 * daily)
			_ = down.Send(junk(1, 20_000))
			time.Sleep(10 * time.Second)
			r.killHub()
			r.sites = nil
			r.startHub()
			r.sites = []*site{s}
		}
	})
}

func TestARevokedCloudletComesBackOnlyWithANewKey(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		s.connect(3 * time.Second)
		r.hub.Revoke(s.ID)
		s.Kbps = 128
		must(0, r.hub.Enrol(s.Enrolled))
		if _, err := s.dialer.Dial(r.within(time.Minute)); err == nil {
			t.Error("the revoked key connected")
		}
		s.dialer.Close()
		keyFile, spent := filepath.Join(r.dir, s.ID+".key"), r.hub.Usage(s.ID).SentEpoch
		must(0, os.Remove(keyFile))
		s.PublicKey = must(NewKey(keyFile))
		must(0, r.hub.Enrol(s.Enrolled))
		if now := r.hub.Usage(s.ID).SentEpoch; now != spent || spent == 0 {
			t.Errorf("%d bytes were spent, and now %d", spent, now)
		}
		s.start(hubPort)
		up, down := s.connect(3 * time.Second)
		r.pass(up, down, 100, time.Second)
	})
}
