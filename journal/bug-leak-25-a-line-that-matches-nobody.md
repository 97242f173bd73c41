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

## What the first fix broke or missed

A model tester found these on real clusters. Each has a test in `OptOutCheckTest` or `ListedKindsTest`.

| How it showed | Cause | Fix |
|---|---|---|
| `+393471234560 1` was one name, and its phone was counted. 0.5.0 refused it. | Where numbers vary in length, the longer one is valid too. The tests had only British numbers. | A last group at most half as long as the one before, after a whole mobile number, is a second value. So are `1. ` before a number and `(2)` after it. |
| `"+393471234560,1"` was one name. | Quotes allowed any comma in a number. | They allow only thousands and `,0`. |
| Two numbers with no line break between them were one id. | Any run of digits was a name. | Among numbers, 17 or more digits that split into two mobile numbers need quotes. |
| 100,000 random ids of 8 characters were refused. | Three were all digits, so others with seven digits seemed to be numbers with remarks. | `DoubtfulLines` takes such a line for an id if most lines of its width and punctuation raise no doubt. |
| `IMSI_IMEI`, `100234000-01` and `UUID_1` could not be listed. | Quotes did not vouch for them. | They do, unless the name has a date or a dialled number, or is digits with a mobile number at one end. An underscore joins, and never separates. |
| A title under a remark made all reports `invalid`. | A title was known only on line 1. | It is known on any line. It is still hashed, in case it is a name. |
| The title `Number` let text names pass a list of numbers. | Any word added its kind. | Words with no digit above all other names add none. |

| Weighed | Why not |
|---|---|
| Refuse every number whose first groups are a valid number | That is Austria's usual `0664 123 45 67`. |
| List both readings of such a line | It leaves out somebody who did not opt out. |
| Let quotes vouch for any line | Some programs quote every cell. |
| Refuse every run of digits that splits into two numbers | Some random 64-bit ids do. |

The library's example mobile numbers were varied in digits and length for every region, and printed in three formats. None of those 2,334 lines is refused.
With ` 1` behind them, 13 are still taken, with ` 12` 38, and with ` (2)` none.

**Cost.** A mobile number that is really written as `0664 1234567 12` must be listed as digits alone.

## Lines that can be read in two ways

Three shapes were left. No grammar can refuse them all: Indonesia's `0812 342 506 12` is one valid number, and also another with a value beside it.

| How it showed | Fix |
|---|---|
| A value looked like a last or first group. | The list holds each reading (`OptOutLine.shorterReadings`). A value that is set apart, as in `0812-342-506 12`, is refused. |
| With no `--country`, `2 3471234560` was one name, and so were two national numbers run together. | No number begins with a lone 2. The list's other numbers show what a national one looks like. Both lines are refused. |
| `Total` under the numbers let all text names pass. | A word with no digit is a kind of its own. Usual footers are no kind at all. |

Holding both readings had been turned down, since it can leave out somebody who did not opt out. But that takes a subscriber whose whole number begins another's, and its verdict then says `excluded`.
A number's end is more often another's number, as in Finland's `040 5012345`. So that reading needs nine digits, or a line that is no valid number, and no plus before it.

`OptOutCheckTest.aNumberWithAValueBesideItIsRefusedOrExcludedInEveryCountry` tries each region's example in four formats, with six values. Before, 43 of those lines were taken and missed their phone; now none is.

Digits with nothing between them have no readings to tell apart. Two numbers of 8 digits that run together are as long as an IMEI with its software version, and are taken for one.

**Cost.** A list takes about twice as long to read: 2.3 µs of CPU for a number with spaces became 4.8, on a busy machine. With a list and no country, checking a report's plain number went from 0.3 to 0.7 µs.

## Headings and footers with a digit

A model tester found that a footer such as `Records:1` let all text names pass a list of numbers. A bare count did the same for phone numbers, under a list of IMSIs or UUIDs.

**Cause.** One line vouched for its whole kind, and only known footers were left out.

**Fix.** `ListedKinds` needs no list of footers. A line vouches only for names of its own shape. A whole kind takes most of the list, ten shapes, a sure phone number, or the line `# any text`.
At first only texts and short numbers were doubted. Another model tester then passed 300 of 300 names with a date, a padded count or a checksum.

| Weighed | Why not |
|---|---|
| Ignore the first and last lines | Joined lists have footers in the middle. |
| Trust a kind that has many lines | Twelve joined lists have twelve dates. |
| Let quotes vouch | Some programs quote every cell, and others every text. |

**Tests.** `ListedKindsTest.norDoesAFooterWithADigitVouchForAnId`, `noHeadingOrFooterVouchesForAnotherKindWhereverItStands`, `noDateCountOrChecksumVouchesForAnotherKind` and `aListOfNumbersAndTextsChecksBoth`.

**Cost.** A list with a few names of a second kind needs one of each shape, or `# any text`. Until then the others are `invalid`, and the message says so.
Ids that straddle two kinds pay too. Under a list of 30 random 48-bit numbers, 4% of such names are `invalid`, and under one of 1,000 none.
A footer with the very shape of the reports' names, such as `20270109` for Danish numbers, is the same input as such a name.

## Marks from a word processor, and what is left

A model tester put each of 64 odd lines among 30 sound names. Seven were taken, and their phones were sent.

**Fixed.** An id with a curly quote or a long dash is refused, unless it is in double quotes. `OptOutLineTest.anIdThatAWordProcessorChangedIsRefused` failed first.

**Still open.** An id with letters or a second id joined on is taken for an id of another kind: an IMSI with its filler `F`, two IMSIs, `idfa:` or `b'…'` around a UUID, and a number with the letter I for a 1.
Each is also a valid name, and a list may have one made-up name of each kind, so a lone odd line proves nothing. No fix was tried. `anIdWithMoreJoinedOnIsRefused` is expected to fail.

## The fix

The cluster now [states its kind of id](kinds-of-id.md), and a line is one id of that kind or an error. All the rules above are gone, but for the one about a far shorter last group.
`PhoneHashTest.anythingElseIsRefusedInBoth` has the lines that were left open.

**Cost.** A cluster takes one kind. Under `text` with no pattern, `idfa:` before an id is still a sound id, and so are two numbers that run together into a valid one: each is the same input as a phone of that name.
