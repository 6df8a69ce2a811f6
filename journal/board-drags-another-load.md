# The board could drag another load than the pressed one

- **Found by** the search for the cause of a CI run in which the board's main test waited out its 60 s. The run's log does not say where.
- **Symptom.** A user presses a card, another window's move shifts the cards, and the pointer then moves. Another load is dragged, or none.
- **Cause.** The board held its content from `dragstart`. Chromium chooses the dragged element only then, at the pressed position.
- **Fix.** It holds its content from `pointerdown`.
- **A race of the test.** It dragged two loads to one truck without a wait, and expected the refusal to name the free capacity. If both moves are in flight together,
  the refusal precedes the frame, and the board rightly says "Another load has just taken the space". With requests held for up to 400 ms, 3 of 6 runs failed so. The test now waits
  until the windows show each move, with the same assertions, and 6 of 6 pass. The phone's test made two refused moves, whose notices could overtake each other, and now makes one.
- **Wrong guesses.** Two windows that create the indexes at once (120 starts), delayed responses (24 runs) and a press on a sliding card (200 drags) never failed.
- **Test.** `interaction.test.ts`, "the pressed load is the dragged one".
