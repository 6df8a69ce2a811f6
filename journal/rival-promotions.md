# Two successors of one primary both served

- **Found by** a model's reading of the manual, which admitted it. The model of three clusters now requires that at most one serves once every fence is confirmed.
- **Symptom.** Two standbys or restores of one primary were promoted. Both fenced it, both reported that, and both served.
- **Cause.** The lower term yields when a reply shows the higher one. But if its fence came first, it had stopped asking, and the higher fence then overwrote the only trace of it.
- **Options.** [Polling for ever](standby.md#which-of-two-unrelated-promotions-wins) was rejected earlier. A reply with the previous fence is not repeatable, and misses a fence that a peer has passed on.
- **Fix.** Each server keeps a superseded fence inside the higher one. A reply names those, and the sender fences them too and adds them to its ancestors, so that their clients move. It remembers whom it has fenced, because two clusters may name each other.
- **What the model found next.** A cluster that was fenced by one successor, seeded from another and then promoted, dropped the first. A promotion now takes over every successor.
  With four promotions, a sender yielded to a rival while it had a still higher fence, and so kept no trace of that rival. It now records it in its role.
  That model then held in 67 million states, in 140 s. The tests run three promotions, with 1.4 million.
- **What remains.** Both serve while their common primary is down, because nothing else connects them.
- **Cost.** One more read of the layout per reply. A cluster that was forgotten at one site can be named by another, and needs `standby forget` again.
- **Tests.** `TestOneOfThreeClustersServesInTheEnd`, `TestClusterNamesEverySuccessorThatItHasSeen`, `TestLaterOfTwoPromotedStandbysFencesTheOther` and `TestPromotedRestoreFencesTheSuccessorOfItsSource`.
