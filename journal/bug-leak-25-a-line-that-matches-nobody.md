# leak-25: an opt-out line with more than a name matched nobody

**Found by** the `reports` and `privacy` testers, both models.

**How it showed.** `+39 347 123 4567 2027-01-05` was taken for one name. Six of six such phones were counted, and `feed` exited with 0.
A name that was appended to `# end`, with no line break between them, became a remark.

**Cause.** Any text was a name, and the list's reader knew only some bad shapes.

**Fix.** `OptOutLine` says what a line may be, and any other line refuses the list by its number.

- A number in groups must be one that libphonenumber lists. Or else it has a possible length, and no part of it is a whole number.
- Any other name has no space or separator. Quotes allow those only in a name with under seven digits, since a spreadsheet quotes a cell with two numbers too.
- In a list of numbers, a text around a number needs quotes.
- `# end` with a name behind it is an error.

A list can also be sound and match nobody, as when it has numbers and the network sends IMSIs. So `NameKinds` sorts names into four kinds, and a report whose kind no list has is `invalid`.
IMSIs and IMEIs are one kind, and so are two schemes of pseudonyms. For those, feeds and proxies say how many listed phones have reported.

| Tried or weighed | Why not |
|---|---|
| More patterns of bad lines | Each new shape fails open again. |
| Ask the library about every line in groups | A list took five times as long to read. It is now asked about blocks of 10,000 numbers. |
| Only numbers that the library lists | Operators issue new ranges first, and one such subscriber would stop every feed. |
| Kinds by alphabet alone | One 8-digit hexadecimal id in 43 has no letter, and would be refused. Names of one width now check each other. |
| A sharp line between numbers and IMSIs at 15 digits | The test of random 64-bit ids found one with 14. Such a name is now of both kinds. |
| Let plain labels such as `p-17` pass any list | A feed of counted-up pseudonyms would then ignore a list of numbers in silence. |

**Tests.** `OptOutListTest.aLineThatWouldMatchNoPhoneIsRefusedByItsNumberAlone`, and `OptOutCheckTest`.

**Cost.** A feed with several kinds of name needs each kind in some list, if only by a made-up name. A name with a space needs quotes, and can't be listed if it also has seven digits.
