# "I need help" was no call

A model tester found it with `pleas/plain_need_of_help_is_no_call`. It was saved, and reached no row.

**Cause.** The model read it as a trouble of no kind and no danger.

**Fix.** A clause that needs help, and says neither what for nor of what trouble, is a plea (`feature/plea.go`). Questions, denials and offers are not. This is a rule beside the model, which was not retrained.

**Test.** `TestANeedOfHelpIsAPleaUnlessItSaysWhatFor`.

**Cost.** Some vague requests become calls.
