# What ingest may drop, and what it may publish

The cure for [encoders' queues](encoder-queues.md) was a set of guesses, and outside tests found ten ways in which they lost video or sound from on air, or published some from off air.
Three rules came of that:

- A date needs evidence. The best is the encoder's *epoch*, the time at which its timestamps began. Without it, a queue is in doubt until its pictures are seen to come on time.
- Doubt delays no picture and deletes none. Viewers count it as lag, and a second that it may place off air is set aside.
- Ingest gives up nothing for having offered it. A hole stays open until the archive has taken pictures for it.

## Dating a queue

| Option | Result |
| --- | --- |
| A stricter test of "level" | A line with 3% to spare gains 15 ms in half a second, which is less than a healthy encoder's jitter. No limit parts the two within the first second. |
| Doubt every encoder that has run before, for 4 s | After each reopening, an ordinary hardware encoder would have seconds set aside, and `close` would wait. Not built. |
| Tell a full line by the spacing of its packets | A proxy or Wi-Fi delivers in bursts, so it would be one more guess. Not built. |
| Keep the epoch on the disk | Chosen. A restart is then like any other reconnection. In 24 drawn cases, from 1.03 to 20 times real time and with stalls, every second is dated within 0.3 s. |
| Doubt a look that ends while the lead still moves | Chosen for an encoder that the origin has never had. It sets on-air seconds aside until the queue is gone, so it is only the fallback. |

The epoch is not shared with the other origin. One that starts during a break, and has never had the encoder, uses the fallback.
That leaves a known issue: pictures of one size, on a line with under 5% to spare. The fallback can also miss a slow camera's queue on a tight line, since its look has only two or three pictures.

An epoch can be wrong, if the encoder was started anew within a minute of its last start, and the stamps that it lost reach past those of its last run. Its pictures then seem late, until the lateness is found steady after 4 s.
They wait for an explanation meanwhile, and are not taken for a queue. If their sizes show that they did not wait for the line, the epoch is not used at all.

## Where accepted video or sound can be dropped

| Place | What goes | What proves that it may |
| --- | --- | --- |
| `session.takeFrame` | Pictures before the first keyframe, or with refused headers | Nothing can decode them. The operator is warned. |
| `session.skipDamaged` | A damaged picture | It is counted as lost. |
| `session.cutOff` | What waited when the origin hung up | It is counted and set aside. Under half a second was only on its way. |
| `reserve.trim` | A GOP of an input in reserve | The show has another picture for its time: it fits no hole. **Not proved** for the 17th hole back, or for over a minute before the run's first picture. |
| `cutExplained` | A GOP with the dates of a hole | Its camera's clock was found to have paused, so it was made after the hole. |
| `passOnLate` | Nothing | A second whose date is in doubt is set aside, and the archive judges any other. |
| `origin.offerQueued` | Late seconds at an origin that stands by | The holes in its feed are not the show's. **Not proved** if both origins had the hole, and only this one gets the queue. |
| `cutter.picture` | Sound that overlaps other sound | The show has sound for that time. The operator is warned. |
| `cutter.picture`, `Tape.Begin` | Parts of a sender's seconds | The sender keeps them until the archive has answered. |
| `waitingSound.dropBefore`, `switcher.cutTo` | Sound from before a connection's or a cut's first picture | That input was not on air then. |
| `session.keepAiredSound` | Under a second of sound at a cut | **Not proved.** Every cut takes a frame or two, and a file for each would be noise. |
| `session.keepSound` | Sound with no picture, of an input in reserve | It was not on air. |
| `session.takeSound` | Sound in a new format, until the next keyframe | No chunk can hold it. The operator is warned, but it is **not kept**. |
| `Slicer.discard` | A second that touches a time off air | Its date is sure, or it came off air. One that came on air with a doubtful date is counted and set aside. |

One ledger on the disk for all of these was not built. Nor was a property test of the whole way to the readers: the seeded test covers one encoder, a restart and its queue.

## Cost

An encoder that has run before it connects is looked at for 1 s in place of 0.5 s, unless its pictures' sizes prove its pace sooner. Its first chunk is whole at about the same time as before, and its test still holds that to 1.1 s.
The origin writes `encoders.json` when an epoch has moved by a quarter of a second, and every 2 s in an encoder's first minute.
