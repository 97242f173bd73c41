# leak-26: usual spellings made a second phone

Partly fixed.

**Found by** the `replay`, `reports` and `privacy` testers, all models.

**How it showed.** `sip:39…@host`, Mexico's `+52 1…`, Australia's `0011 44…` and a text in a `bytes` field each missed their opt-out. Ten phones with two spellings made a region of 20.

**Cause.** The rules hashed any spelling that they did not know as it stood. They also dropped leading zeros before libphonenumber saw the exit code.

**Fix.** `Spellings` takes a number out of links, addresses and bytes, and asks the library for the country's exit code. `Dialling` joins the two forms of Mexico, Argentina and Brazil, which the library does not.
The old rules then run on the result, so a plain name keeps its hash. A spelling that is still unknown [is `invalid`](bug-leak-25-a-line-that-matches-nobody.md) under a list of numbers.

## The upgrade

A network that names every phone `sip:39…` gets all new hashes from the new rules. Proxies carry the old ones beside them, as in [ops-23](bug-ops-23-upgrade-counts-phones-twice.md).

| Option | Why not, or why |
|---|---|
| Change at `upgrade finish` | Old hashes are still carried then, and old feeds go on working. |
| Send a report that retires the old hash | A phone that goes back to an old feed is two again, and it is two of the day's visitors anyway. |
| Refuse such names for one carry | Old feeds don't, and that network would have no counts for up to an hour. |
| **The phone key states its rules** | A new key changes every hash anyway, and all proxies restart with it. |

A key that is made at version 6 has a 17th byte. An older key keeps the first rules. Lists are local to a process, so they go by the new rules under either key.
A caller may keep a hash and the phone may opt out later, so a feed with a list remembers both hashes where they differ.

At first a list held only the new hashes. A model tester kept hashes over a reconnect, so the new feed had never seen their names. Four of four listed phones were counted, which 0.5.0 left out.
A list now also holds the hash that is sent for each name as it is listed, so it matches whatever it did in 0.5.0. These are a second set, so that the number of listed phones stays right.
`OptOutCheckTest.aHashFromAnotherFeedIsExcludedIfItsNameIsListed` shows it. `OptOutListTest` had run under a new key alone, and now runs under both.
The tester also found that new clusters got no 17th byte. That part had been taken out for a while, and `TrustTest` holds it again.

A few random bytes may be text by chance. Such an id is checked against the list in both readings.

**Tests.** `SpellingsTest` and `OptOutCheckTest`. Dialling eight numbers from each of the library's regions refuted the first rule for exit codes: Hong Kong has both 00 and 001.

**Cost.** With a list and an older key, each name is hashed twice, and an unusual one takes up to 43 bytes. An unusual name in a list takes twice the memory of a plain one. The library now needs fastutil.

## With no country

Only a listed mobile number loses its country's code there, so `+44 7700 900123` missed the opt-out of `07700 900123`. A list now also holds such a number without its code,
and a report is also looked up without its own. Two numbers that differ only in their codes still don't match: in Brazil, `31 96123 4567` and `32 96123 4567` look just like that.
`OptOutCheckTest.aNumberIsExcludedInEachReadingWithNoCountry` shows it.

Taking the code off every possible number, in the hash that is sent, would also mend k. But it merges those Brazilian subscribers.
It also changes the hash of a plain name, so a feed of 0.5.0 beside a new one would make that phone two.

## What is left

Each has a test in `SpellingsTest` or `OptOutCheckTest` that is expected to fail.

- An upgraded cluster counts two such spellings as two phones towards k, until `cert rotate`. So does a feed of 0.5.0.
- Until then, a hash of such a spelling that a library caller took from another feed misses its opt-out, if the list spells the phone otherwise. So it did in 0.5.0.
- With no `--country`, a number that the library does not list as mobile is two phones with and without its country's code. Its opt-out holds.
- `007` and `7` are one phone. The same two rows come from two phones, and from one phone whose second file went through a spreadsheet. Merging can lower a count, and splitting can break k.

**Opt-outs still miss with no `--country`,** as a model tester found. `+49 30 123456` misses `030123456`, and `011 15 2345 6789` misses `+5491123456789`.
A kept hash of `+447700900001` misses a later `07700 900001`, since `OptOutCheck` keeps the national hash only if it is already listed. `OptOutCheckTest` has a marked test of each.
