// Package build says which build of crest is running. The linker's -X can set both of its variables.
//
// # Formats and versions
//
// crest opens what every earlier release stored, and refuses later formats.
//
//   - Settings, `cluster.json`; the hubs' memo: 3.
//   - The dialect: 4.
//   - The computation (`/v1/steps`): 8.
//   - `held.cache`: 5.
//   - A cloudlet's or mirror's folder: 6.
//   - The ledger and backups: 8.
//   - Calls in the ledger: 9.
//   - The hubs' log, snapshot and witness; `cluster-history`: 2.
//   - Budget file: 1.
//   - The link: 5.
//   - Photo messages: 5.
//   - Between hubs: `crest-raft/3.DIALECT`, `crest-calls/3`.
//   - To a mirror: `crest-mirror/3`, `crest-release/1`.
//
// A release that changes the computation or a message must raise the dialect in `base/build`. Only nodes of one dialect rank
// together. The handshake, the memo, health, plain calls and patches may only gain what an earlier release ignores, so that any
// later release can still reach an old cloudlet.
package build
