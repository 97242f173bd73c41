# leak-44: one coarse phone shows in its square's share of doubted positions

**Found by** a model, which read every part of a manifest after [leak-42](bug-leak-42-one-phone-shows-in-completeness.md). It was shown with the real cloak, and not on real processes. **Fixed.**

**How it showed.** Fifteen tiles of a square have 40 coarse positions each. The sixteenth is a town of 5,000 fine ones. The square's stored `percent` was 100, and with one coarse phone in the town it was 12.

**Cause.** A square's thin tiles were those with at least one position in doubt, and their weight was the share's denominator. It also decides whether the square is stated at all.

**Fix.** Every tile that releases anything, and shows no doubt of its own, adds its weight.

**Test.** `WitnessesTest.oneCoarsePhoneInATownOfFineOnesDoesNotShow`, which failed first.

**Cost.** A cloaker sends one small record for each square with objects, as it already did wherever a feed falls back on cells. A square whose towns have no coarse fix at all now reads as one whose towns have a few.
