# One gate for the secrets on a disk

**Problem.** The hold on an origin's secrets was three flags, and each user of a secret combined them in its own way, or did not ask. Outside tests found five holes at once: printed tokens, telescopes in two ways, the servers' pass and `--reopen`.

**Design.** `app/origin/gate.go` has four states: asking, held, kept (by the operator) and confirmed (by peers). One function moves it, on four events. Tokens, the stream key, the pass and `--reopen` ask only whether it is open.
Two things are apart from it, because they outlast a start: the tokens that were printed during the hold, and the telescopes that need a word of their own.

**Tested.** TestTheDisksTokensWorkOnlyAfterAnAnswerInEveryOrderOfEvents runs the real guard through all 1,024 orders of five events, against a model of one line. Restarts, rollbacks and peers are tested only case by case, on real programs.

**Not done.** The rules for which peers can answer, in `peers_earlier.go`, are as they were, and so is the archive's own hold on stations. An earlier peer that has missed a replacement still answers for the old secret.
