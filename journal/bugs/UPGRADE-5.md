# UPGRADE-5: an heir that was cut off deposed the leader at its return

**Found by** a model that compared the code with Ratis's source.

**How it showed.** A leader handed over to a member whose outgoing traffic was lost. That member raised its term for ten seconds, and at its return deposed the leader that the others had elected.

**Cause.** Ratis skips the pre-vote in every round of an election that a leader has asked for.

**Fix.** The heir stands only once a majority has answered it, and knows of no later term. That is the pre-vote's question, asked by `ReadRounds`.

| also weighed | why not |
| --- | --- |
| Refuse to send the second round's requests. | Ratis has raised the term again by then, which is already above the next leader's. |
| Let the first round's requests time out before the round does. | A voter with a slow disk would then fail every hand-over. |

**A second fix.** An heir could still be cut off between that answer and its votes. `ForcedElection` now gives every later round its pre-vote, as soon as the first has asked for a vote. So a hand-over raises the term once, and the election that replaces it reaches that term. Ratis has no setting for this, so it sets a private field of the running election.

| cure | why not |
| --- | --- |
| Gather the votes before the heir raises its term. | The gate relies on a candidate having recorded the term of each vote that it got. A voter with an old disk could vote twice. |
| Start an ordinary election by reflection, and answer its first pre-vote locally. | Ratis 3.3.0 raises that election's term under the wrong lock (RATIS-2761), here while the old leader's entries still arrive. |
| Fail requests for votes after 400 ms, ahead of Ratis's round of 500 to 800. It was built, and passed. | It holds only while a timer is under 100 ms late, and a voter that needs over 400 ms could elect nobody that way. |

A leader that stays in office after a failed hand-over still loses it once, when the heir returns. That is the one election which it had asked for.

**Cost.** A hand-over takes one more round trip. A new release of Ratis may move the field, which every test of a group would show.

**Tests.** `HandOverTest.anHeirThatNobodyHearsNeverPassesTheGroupsTerm` fails without the first fix, and `norDoesOneThatIsCutOffOnlyAsItAsksForVotes` without the second.
