# feed-7: One phone counted as two, so 9 phones were released as 20

**Found by** the `reports` tester, a model, with a space before a quote and with UUIDs in both letter cases. The leading `+` was already known.

**Cause.** The CSV parser takes a quote after a space for text. `PhoneNames` folded only what a data frame does to a number, so as to keep the hashes of running feeds.

**Fix.** `QuoteFilter` drops spaces around quotes. `PhoneNames.canonical` folds quotes, a plus, leading zeros, the case of hexadecimal ids, and the punctuation of
UUIDs, MAC addresses, IMEIs and grouped numbers. [feeds.md](../docs/reference/reports.md#a-phones-id) has the rules.

Where it is unclear, as with `007` and `7`, the names are merged: that can lose a phone from a count, but can't break k. Folding the case of all text was rejected, since
short base-62 ids differ only by it. For that reason a name of under 8 characters that has both cases is not taken for hexadecimal. So was dropping all punctuation, since `3-17` and `31-7` are plainly two.

**Tests.** `PhoneNamesTest`, `ReportCsvTest.readsAFileHoweverItWasSaved`.

**Cost.** Most numbers and UUIDs get a new hash. Nothing stored holds one, but proxies' memory does. A phone that reports through an old and a new feed is two phones for one `carry`,
and two visitors of a named place that day. So old feeds must stop one `carry` before new ones start, or before the proxies are restarted together.

## Country codes

A number with and without its country code was still two phones. A plus is often lost, so `+447400123456`, `447400123456` and `7400123456` must all be one, and the digits alone must show the code.
`CountryCodes` takes it off if libphonenumber says that they are a valid mobile number with one.

| Option | Why not |
|---|---|
| Keep the last nine digits | It merges IMSIs, and the numbers of different area codes. |
| Take off any country code, by its length | Brazil's national numbers then lose their area codes, and ids such as 31000000001 and 32000000001 are one. |
| A setting for the home country | It is no safe default, and every feed would have to agree on it. |

`PhoneNamesTest.aNumberIsOnePhoneWithAndWithoutItsCountryCode` failed before the fix, for all 12 numbers. `idsThatAreCountedUpOrOfOtherAreasStayApart` holds the other side.

**Cost.** One national number in two countries is one phone. So is one local number in two areas whose codes are also countries', as with +55 51 and +55 84: without the 55, they can be valid numbers of Peru and Vietnam. The library's version is part of the hash. Case-sensitive ids such as `AB3` and `ab3` are one, by the same choice of k over a count:
1.3% of all base-62 ids of three characters are lost so, and 0.4% of four.

**Left then.** A national prefix other than 0, such as Russia's 8 or Hungary's 06, can't be told from digits without the country. Nor is the code taken off a number of under 10 digits in all, or one that is not listed as mobile, since ids that are counted up would then merge.

## A stated country

The objection to a setting was that every feed must agree on it. So it is one of the cluster's parameters, which every link checks as it opens. With it, libphonenumber parses the digits as they are dialled there.

| Option | Why not, or why |
|---|---|
| In the catalog, changed by `set` | Feeds would take it up at different times, and meanwhile one phone would be two. |
| An option of `feed` | The same, for good, and JSON has no such option. |
| Drop the guess where no country is given | `+44 7400 123456` and `07400 123456` would be two phones by default. |
| **A parameter, with the guess as the default** | Existing clusters keep their hashes. |

`everyCountrysMobileNumberIsOnePhoneInEachOfItsForms` tries each of the library's regions. It refuted taking the first valid reading: a German mobile number with its 49 is also a valid German landline. The shorter name now wins.

**Cost.** Up to six parses a name, in clusters that state a country. That was not timed.

A tester, a model, found that the test had stripped the punctuation itself: `090-1234-5245` and `06.12.34.56.78` stayed second phones, as did the library's own national form in 42 regions. With a country, any text without letters that is as long as a number now loses its punctuation.
