// Package hub is the summarizer. This package only opens its parts and connects them: hub.go for the process,
// lead.go for one term as the leader, api.go for the API, and upgrade.go for new releases.
//
// Of several hubs, all serve, and the one that leads has the links. Each line here is a goroutine, or a few, with the state that it owns:
//
//	Run
//	├── api, board        readers' requests; desk.Front takes those under /local/
//	├── calls.Register    sorts the ledger's calls into rows
//	├── fleetclock.Watch  the fleet's time, and jumps of the wall clock
//	├── membership        the roster of hubs
//	├── recovery          what is withheld after a loss, and the decisions to submit again
//	├── desk.Minority     a hub's own work while it is cut off from the others
//	├── ranker.Understudy the next ranking, while the leader is silent
//	├── votestore         the votes of partial rankings
//	├── operations        starts the next operation, which restarts all of this, and reads the ended ones
//	├── monitor, diskspace, rollout
//	└── consensus.Node    the log, which it applies to the ledger; while it leads, it calls
//	    └── lead
//	        ├── edge.Links       the cloudlets' links, and the queue of their messages
//	        ├── ranker.Ranker    the rounds, from that queue to a committed ranking
//	        ├── calls.Collector  calls on their way up; calls.Postman has the answers
//	        ├── gallery          photos and sample texts
//	        ├── memo.Keeper      what the cloudlets remember for the hubs
//	        ├── edge.Succession  what the next leader should know of the cloudlets
//	        ├── placement        whether another hub would hear more cloudlets
//	        └── custody, matchmaker, inquiry, steward
//
// The parts share state only through the ledger: one commits a fact, and the others follow it.
// A request that needs the links reaches the leader's through edge.Router, by way of fleetquery, bundles or ranker.Asker.
package hub
