# Three values that still meant something else

An independent test found these by reading, and showed each on real processes.

**An object was null in a condition.** With `--where 'hold = null'`, an expiry deleted the objects whose `hold` was an object or an array. A field takes those as null because they have no order,
and conditions shared that code. In encoding version 1, which was not released yet, they equal no operand. Refusing them would forbid a common shape of data. Older indexes keep their entries, and show a warning.

**A batch hid an unfit value.** 24 workers updated one object, and 60 updates wrote a time without a zone. 38 of those returned nil, and other updates read their value, because a later member of the batch
overwrote it. The front end already checked overwritten bodies under unique indexes. It now does so under every index that refuses values, and all 60 fail. The clients needed no new logic, because they get the prefixes from the server.
The cost, which was not measured, is that of a unique index: the front end parses each member's body, and a batch with an overwritten reference edit runs its members alone. Checking values in the clients would need the encoding in each language.

**`ModifyJSON` wrote an absent time as the year 1.** Wrong guess: that an expiry would delete the object by that time. Sweeps [begin at the year 1000](unset-time-expired.md). But the year 1 is on every due list,
and meets a condition such as `delivered:time != null`. The zero time is now left out where the member was absent. That goes by path, like spelling, because both texts decode to one value.

**Left as it is.** A value that its type reads only in part loses the rest if the function copies it to another field and clears the first. Telling that from a clearing and a new value would be a guess again.
