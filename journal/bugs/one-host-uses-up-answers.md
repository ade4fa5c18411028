# One host could use up the origin's answers to newcomers

**Found by** a review of the threat model.

**How it showed.** Beside a host that asked 1,000 times a second, a joiner did not play within 10 s.

**Cause.** A desk has one budget for all joiners. It answers in full within a burst, refers within a second one, and drops the rest. A flood kept it at the top of the second.

**Fix.** The desk also meters each host that it answers. One that has had a burst more than a sixteenth of the rate may use only a third of each burst.
It still gets all of the rate that nobody else wants, but the queue that it leaves is short enough for anybody else's question to be answered in full. Entry peers and the budget for viewers in need use the same code.

| Option | Verdict |
| --- | --- |
| A fixed share for each host | A school behind one NAT would join at a fraction of the rate, beside an idle origin. |
| A hashed table of meters | An honest host that shares the flooder's cell would share its fate. |
| **A smaller burst, and an exact table** | Chosen. Only answered hosts are in the table, so the rate of answers bounds it. |

**Test.** TestAFewHostsCannotUseUpTheOriginsAnswers, with one host and with four, and each kind of question.

**Cost.** Once a crowd behind one address has had a burst, its further bursts are a third as large, and more of its joiners must ask again. Many hosts or forged addresses still use up the answers, as SECURITY.md says.
