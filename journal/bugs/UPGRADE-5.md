# UPGRADE-5: an heir that was cut off deposed the leader at its return

**Found by** a model that compared the code with Ratis's source.

**How it showed.** A leader handed over to a member whose outgoing traffic was lost. That member raised its term for ten seconds, and at its return deposed the leader that the others had elected.

**Cause.** Ratis skips the pre-vote in every round of an election that a leader has asked for.

**Fix.** The heir stands only once a majority has answered it, and knows of no later term. That is the pre-vote's question, asked by `ReadRounds`.

| also weighed | why not |
| --- | --- |
| Refuse to send the second round's requests. | Ratis has raised the term again by then, which is already above the next leader's. |
| Let the first round's requests time out before the round does. | A voter with a slow disk would then fail every hand-over. |

**Cost.** A hand-over takes one more round trip.

**Test.** `HandOverTest.anHeirThatNobodyHearsNeverPassesTheGroupsTerm`, which fails without the fix.

**What is open.** An heir that is cut off between that answer and its votes can still cause one needless election at its return. `HandOverTest.norDoesOneThatIsCutOffOnlyAsItAsksForVotes` is expected to fail.

A later attempt failed requests for votes after 400 ms, ahead of Ratis's round of 500 to 800. The heir then went back to following, and all of `HandOverTest` passed. It was not kept. It holds only while a timer is under 100 ms late, and a voter that needs over 400 ms could elect nobody that way. Two more were only weighed:

| cure | why not |
| --- | --- |
| Gather the votes before the heir raises its term. | The gate relies on a candidate having recorded the term of each vote that it got. A voter with an old disk could vote twice. |
| Start an ordinary election by reflection, and answer its first pre-vote locally. | Ratis 3.3.0 raises that election's term under the wrong lock (RATIS-2761), here while the old leader's entries still arrive. |

None would cover a leader that stays in office. In Raft, any candidate that is cut off just after it has raised its term deposes that leader at its return.
