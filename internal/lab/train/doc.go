// Package train makes the weights of package sense, and scores a reader against
// labelled messages.
//
// # Scoring your own messages
//
// corpus/README.md gives their format.
//
//	crest-bench train --test my-messages.txt --misses
//	go test ./internal/ops/central -run StayRanked -v -conversations "$PWD/my-conversations.txt"
//
// # Training
//
// Build crest-bench again after each step. step/sense/CREDITS.md lists the public files in DIR.
//
//	crest-bench train pairs internal/step/gloss/languages
//	crest-bench train screen DIR internal/step/screen/screen.bin
//	crest-bench train --data DIR --resume --rounds 12 --out internal/step/sense/network.bin  # about 12 CPU-minutes
//	# round 27: 0 settled readings are wrong
//
// The screen is a small table over a text's raw letters. It tells other languages from typos, and gives a second opinion on
// chatter and pleas. `--resume` goes on from the built-in network, which changes few of its readings. Without it, leave out
// `--rounds` too: training then starts anew, and takes 30 CPU-minutes.
//
// Training goes on until every settled reading is right, for up to 40 extra rounds. The same commit, `--seed` and sort of
// processor give the same file. Seeds differ by about two points on the model-written sets, so run the tests afterwards, and try
// another seed if one fails.
//
// Reading uses only integers, so all machines read alike. It uses AVX2 on amd64 and NEON on arm64, and is several times slower
// with neither. Both files are part of the step's version, which hubs and cloudlets must share. After an upgrade, `crest verify`
// names the steps that an earlier version made, and checks the rest.
package train
