# The peak when a tenth of the machines are slow

**The question.** With boards and a tenth of the hosts short of CPU, 65449ab missed 49% of the plain reassignments and 9 to 19% of the calls on 120 machines, whose median was 30% idle.
Which waits and refusals cause that, and which remain after the changes to watches, admission, leadership and hot objects? One machine cannot answer: it saturates at a fifth of the peak with 20 servers,
and a slow server's share of the quorums, sessions and clients' requests depends on the cluster's size.
