# A client found no server while it was cut off from two (open)

**Found by** an independent check of a record of clients' requests, once, at 20eb9ec on a busy machine.

**Symptom.** For 38 s, servers joined, were drained and changed their addresses, about one fault a second. One second after a drain had ended, two servers were cut off from
all clients for 3.5 s. One Go client then failed its calls with "no server is reachable: none has answered for 2s" until the cut ended. The check counted 17 failed calls, and no wrong answer.

**Cause.** Not established, and not reproduced. A guess: all other addresses that the client knew were obsolete, because its list of servers was some seconds old.
