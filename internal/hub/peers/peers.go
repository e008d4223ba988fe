// Package peers connects hubs to each other. One TCP port carries Raft's
// streams and HTTP calls, both over TLS in which each end proves its enrolled key.
package peers

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/dial"
	"crest/internal/model/config"
)

// The two protocols, as TLS negotiates them. Hubs of two dialects share no log, but can still call each other, which is how one upgrades the other.
const callProtocol = "crest-calls/3"

var raftProtocol = fmt.Sprint("crest-raft/3.", build.Dialect())

const (
	// Timeout bounds a connection's set-up, and a call.
	Timeout = 5 * time.Second
	// maxBody is well above the largest reply, which is a value of the ledger.
	maxBody = 64 << 20
)

// Network is one hub's end of the connections between hubs.
type Network struct {
	// Self is this hub's ID.
	Self  string
	Spare Spare

	settings *config.Hub
	members  atomic.Pointer[members]
	adopting sync.Mutex
	stranger atomic.Pointer[string]
	catchUp  atomic.Pointer[func()]

	// mux has the methods for members, and forFormer those that a former hub may call too.
	mux, forFormer *http.ServeMux
	listener       net.Listener
	raft, calls    *queue
	server         *http.Server
	client         *http.Client
	assembly       assembly
	// warm has a *warmPool for each hub.
	warm sync.Map
	// ctx ends at Close.
	ctx  context.Context
	stop context.CancelFunc
}

// Listen opens the hub's port for its peers.
func Listen(cfg *config.Hub) (_ *Network, err error) {
	n := &Network{Self: cfg.ID, mux: http.NewServeMux(), forFormer: http.NewServeMux(), settings: cfg, raft: newQueue(cfg.ID), calls: newQueue(cfg.ID)}
	first, err := membersOf(cfg, cfg.FirstRoster(""))
	if err != nil {
		return nil, err
	}
	n.members.Store(first)
	n.forFormer.HandleFunc("/", n.tellRemoved)
	if n.listener, err = new(net.ListenConfig).Listen(context.Background(), "tcp", cfg.Peer); err != nil {
		return nil, fmt.Errorf("opening the port for other hubs: %w", err)
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.assembly.partial = map[bundleID][]net.Conn{}
	n.server = &http.Server{Handler: http.MaxBytesHandler(http.HandlerFunc(n.answer), maxBody), ConnContext: withCaller, ReadHeaderTimeout: Timeout, IdleTimeout: time.Minute}
	n.client = &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute / 2,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			id, _, _ := net.SplitHostPort(address)
			return n.dial(ctx, id, callProtocol)
		},
	}}
	go n.serve()
	go func() { _ = n.server.Serve(n.calls) }() // it ends only at Close
	return n, nil
}

// Close closes the port and the calls under way.
func (n *Network) Close() error {
	n.stop()
	n.client.CloseIdleConnections()
	return errors.Join(n.listener.Close(), n.raft.Close(), n.calls.Close(), n.server.Close())
}

func (n *Network) serve() {
	for {
		conn, err := n.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(100 * time.Millisecond) // out of file descriptors, most likely
		default:
			go n.admit(tls.Server(n.Spare.pace(conn), n.members.Load().accept))
		}
	}
}

func (n *Network) admit(conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	switch {
	case conn.HandshakeContext(ctx) != nil:
		n.noteStranger(conn)
		conn.Close()
	case conn.ConnectionState().NegotiatedProtocol != raftProtocol:
		n.calls.offer(ctx, caller{conn, keyOf(conn)})
	case n.isMember(keyOf(conn)):
		n.admitStream(conn)
	default:
		conn.Close()
	}
}

func (n *Network) dial(ctx context.Context, id, protocol string) (net.Conn, error) {
	to, ok := n.members.Load().routes[id]
	if !ok || protocol == raftProtocol && !slices.Contains(n.Others(), id) {
		return nil, fmt.Errorf("hub %s: %w", id, ErrNoMember)
	}
	speaking := to.tls.Clone()
	speaking.NextProtos = []string{protocol}
	return dial.Through(ctx, to.address, speaking, Timeout, n.Spare.pace)
}

func (n *Network) post(ctx context.Context, id, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+id+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "")
	response, err := n.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxBody))
	if err == nil && response.StatusCode == http.StatusGone {
		removed := new(Removed)
		return nil, cmp.Or[error](json.Unmarshal(reply, &removed.Roster), removed)
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = &Refusal{id, string(bytes.TrimSpace(reply))}
	}
	return reply, err
}

// Refusal is the error of a call that another hub has answered.
type Refusal struct{ Hub, Reason string }

func (r *Refusal) Error() string { return fmt.Sprintf("hub %s: %s", r.Hub, r.Reason) }

// Method is a call between hubs, named by its path, with JSON both ways.
type Method[Request, Reply any] string

// Raw is a request or a reply that travels as it is.
type Raw []byte

// Serve has this hub answer the method.
func (m Method[Request, Reply]) Serve(n *Network, answer func(Request) (Reply, error)) {
	n.mux.Handle(string(m), m.handler(answer))
}

// KeepInStep gives the network a function that returns once this hub has all that another may have shown.
func (n *Network) KeepInStep(catchUp func()) { n.catchUp.Store(&catchUp) }

// ServeInStep is Serve for a method whose request may follow from what the caller has just shown.
func (m Method[Request, Reply]) ServeInStep(n *Network, answer func(Request) (Reply, error)) {
	m.Serve(n, func(request Request) (Reply, error) {
		if catchUp := n.catchUp.Load(); catchUp != nil {
			(*catchUp)()
		}
		return answer(request)
	})
}

// ServeFormerToo is Serve for a method that a former hub may call as well.
func (m Method[Request, Reply]) ServeFormerToo(n *Network, answer func(Request) (Reply, error)) {
	m.Serve(n, answer)
	n.forFormer.Handle(string(m), m.handler(answer))
}

func (Method[Request, Reply]) handler(answer func(Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var reply Reply
		body, err := io.ReadAll(r.Body)
		if err == nil {
			err = decode(body, &request)
		}
		if err == nil {
			reply, err = answer(request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if raw, ok := any(reply).(Raw); ok {
			_, _ = w.Write(raw) // a peer that has gone cannot be told
		} else {
			writeJSON(w, r, reply)
		}
	})
}

// writeJSON compresses a long reply, such as a list with a line for each cloudlet. It leaves out the headers that no hub reads.
func writeJSON(w http.ResponseWriter, r *http.Request, reply any) {
	text, _ := json.Marshal(reply) // The caller refuses an empty one.
	w.Header()["Date"], w.Header()["Content-Type"] = nil, nil
	if len(text) <= shortBytes || r.Header.Get("Accept-Encoding") != "gzip" {
		_, _ = w.Write(text) // a peer that has gone cannot be told
		return
	}
	w.Header().Set("Content-Encoding", "gzip")
	packer := gzip.NewWriter(w)
	_, _ = packer.Write(text)
	_ = packer.Close()
}

// Call asks another hub.
func (m Method[Request, Reply]) Call(ctx context.Context, n *Network, id string, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return m.Await(ctx, n, id, request)
}

// Await is Call for an answer that may take longer than Timeout.
func (m Method[Request, Reply]) Await(ctx context.Context, n *Network, id string, request Request) (reply Reply, _ error) {
	body, err := encode(request)
	if err == nil {
		body, err = n.post(ctx, id, string(m), body)
	}
	if err == nil {
		err = decode(body, &reply)
	}
	return reply, err
}

func encode(v any) ([]byte, error) {
	if raw, isRaw := v.(Raw); isRaw {
		return raw, nil
	}
	return json.Marshal(v)
}

func decode(body []byte, into any) error {
	if raw, isRaw := into.(*Raw); isRaw {
		*raw = body
		return nil
	}
	return json.Unmarshal(body, into)
}
