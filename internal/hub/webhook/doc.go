// Package webhook pushes news to the receivers that admins have named, from the leading hub.
//
// A webhook is a token with an address, so it sees what a token of its role and districts would, and ends when that
// is revoked. For each, one goroutine fills its queue in the ledger, some send from it (send.go), and one notes what was taken.
//
// A push has the scene as in /v1/scenes, or only its reopened calls if it has a team; or a district's `id` and `name`, the `epoch` and the
// `missing` cloudlets; or an event without its area and photos, with the ranking's `epoch` and `complete`. It is as it was at `timestamp`.
// A district's webhook gets only that district's scenes and darkness, and the events of its own ranking.
//
// The header `Webhook-Signature` is `v1,` and the base64 of an HMAC-SHA256 over `ID.TIMESTAMP.BODY`, from the headers
// `Webhook-Id` and `Webhook-Timestamp`. The key is the base64 after `whsec_`, decoded. A backup holds these secrets.
//
// After any answer but a 2xx within 10 s, a redirection too, the hub tries that push again, at first after a second and later
// every 30 s. Each type has one lane for first attempts and one for retries, with the gravest first, and no lane waits for
// another (outbox.go). `Retry-After` delays that push, and with a 429 or a 503 all of them. A new leader does not know of it.
//
// About 1,000 pushes of each type wait, for three days. What finds no room, or expires, is pushed later if it is still so. Hubs
// that are cut off push nothing, a hub that is still sorting its calls pushes no scenes, and a new operation starts with an empty queue.
package webhook
