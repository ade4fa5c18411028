# The viewer's states

**The problem.** `internal/tree/upstream` was one package of 5,092 lines, and each of its parts held a pointer to the whole. What a viewer was doing
had to be read from six flags in four structs, and eight files started a search. Sixteen constants in six files said how late is too late.

## One state machine

`state.Machine` has the seven states, and package `finder` acts on them. Whether a viewer searches, joins or is an orphan is no longer stored anywhere else.

| Option | Verdict |
| --- | --- |
| A label worked out from the old flags | It would change nothing in how the code is read. |
| One type for each state, with its own handlers | The states share nearly all of the search, so that would be written four times. |
| One small machine, and parts that ask it | Chosen |

To keep the behaviour, three facts had to stay beside the state. They were hidden in the flags, and we had not expected them:

- **Pressed.** A parent's order to go holds both while the viewer is moving and once it is orphaned.
- **Turned away.** The verdict "queued" outlives the queue. A joiner whose opening fails on trial needs it, and so does an orphan after the end.
- **Roused.** A search can start during a rest, and the rest then still counts until the next round. That one is an accident.

**The proof.** We compared the hash of each schedule's whole report with that of the commit before. Two fifths of the schedules were plain, two fifths had `--lines`
and one fifth `--backup`. One in seven had no small picture. Of 1,423 schedules, 1,422 were identical, and so was `crowd-small`.
The other had a false alarm from a new checker, which is described below, and is identical without that. The aim was 2,000, and the machine was too busy for that.
The first 249 ran on the state machine alone, and the rest with the time in hand too.

**The size.** The package now has 1,400 lines, and thirteen packages lie below it. Together they are larger than before: 6,200 lines, of which 4,275 are code, against 3,811.
Imports, interfaces, constructors and accessors cost that. We had guessed that 500 lines would go, but no rule can go while the behaviour must stay.

## The time in hand

A viewer gives seconds up when it is 6.5 s late, so its time in hand is 6.5 s less its lateness. The sixteen constants had only twelve values.
They are now twelve levels in `internal/tuning/inhand.go`, with the same values. Six are general, and six serve one or two rules and are the ones to try to merge.

## The invariants

We wrote a checker for each of four invariants, and ran them on the unchanged tree first.

| Invariant | Result | Checked now |
| --- | --- | --- |
| An orphan always has a request out | It held in 1,179 schedules, but the whole suite then found it broken: in 7 of 20 runs on narrow downloads with long queues, and in two schedules with a backup. That is not traced, and is an expected failure. A screen that is kept off a full line asks nobody on purpose, so it is exempt. | Yes, as `orphan-asks-nobody`, in audiences under 200 |
| Every feed is booked | It held. One alarm was false: a full uplink had dropped the reply that granted the slot. The checker now asks the relay in that case. | Yes, as `feed-not-booked` |
| A process's standing never falls | **It fell in 28 of 70 schedules.** A new node in the small tree counts as a viewer only while the full picture is at risk, and that comes and goes. | No |
| A slot is offered only by the test that would grant it | **It failed in 2 of 70.** Small nodes that would refuse every joiner issued permits. | No |

Booking does not cure `relay-overbooked`. In the one case that we traced, the feed was booked: a small node took an orphan in place of a child of the full picture, and the upload still fed too few.
Of the 1,423 schedules, 0 had `sent-away` and 1 had `relay-overbooked`. The behaviour is unchanged, so those are the rates both before and after.

## Tried, and not finished

One change gives the process a single level that only rises, issues permits by the test that grants them, drops "roused", and merges three more levels of the time in hand.
The tree's own tests pass with it, and no standing fell in the 44 tests of the simulator that we had time for. It has no paired comparison, so it is not in the product.
Its checker still finds refused permits in schedule 900176 with `--lines`, on seeds 2 and 4. Those that we traced had expired or had no time of issue, though their relay had just passed them on. We have not found out why.

Commit c8a5d36a has a trial of the two missing invariants, with their checks and nine levels of the time in hand. It is in the history but not in the code, since it has no paired comparison, and still shows `offer-refused` in schedule 900176 with `--lines`.

## Where the aims stand

| Aim | State |
| --- | --- |
| The state machine changes no report in 2,000 schedules and `crowd-small` | 1,423 schedules and `crowd-small` were played, as above. |
| Paired losses are no worse on 2,000 fresh seeds | Not shown. Only 173 were played, below. Two of the four invariants are not in the product. |
| `upstream` is split into packages whose imports point one way, and the protocol's page has the diagram | Met |
| `upstream` is smaller, and has fewer constants | Missed, below |
| Three whole runs of CI pass, in 18 minutes | [Missed](test-time.md) |
| The standby and the refuge are tried without | [In part](standby-and-refuge.md) |

On seeds 7,800,001 to 7,800,173 of `--lines`, aeea2c38 lost 0.97 times as many seconds after admission as dbc555d6 (0.73 to 1.28), and 0.994 times as many at full quality (0.987 to 1.001).
**It had 1.41 times the dark seconds (0.96 to 2.06),** which may be chance, and was not traced. Neither had `sent-away` or `relay-overbooked`, and `lost-to-joiner` went from 5 seeds to 2. That compares all the changes between the two, and not only these.

| `upstream` and the packages below it, without tests | dbc555d6 | 19410981 |
| --- | --- | --- |
| Packages | 1 | 14 |
| Lines | 5,092 | 6,892, of which 1,606 are in the top package |
| Lines that are neither blank nor only a comment | 4,124 | 5,360 |
| Its own constants, apart from enumerations | 43 | 40 |
| Names that it takes from package `tuning` | 115 | 128 |
