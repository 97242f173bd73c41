# leak-26: usual spellings made a second phone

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

## Opt-outs that still missed

A model tester found the first three, and [the review](review-of-limits-for-0.6.0.md) named the fix of the last. Each has a test in `OptOutCheckTest`.

| How it showed | Cause | Fix |
|---|---|---|
| With no country, `+49 30 123456` missed `030123456`. | Only 11 digits or more could have a code. | A plus states a code at any length. So does the library, for 9 or 10 digits. |
| `011 15 2345 6789` missed `+5491123456789`. So did Russia's 8 and Hungary's 06. | Only a prefix of zeros came off. | `NationalForms` has the other prefixes. A test holds it against every region of the library. |
| A kept hash of `+447700900001` missed a later `07700 900001`. | The national hash was kept only if it was listed already. | It is always kept. A process's feeds share what they keep, so it outlives a reconnect. |
| Under an older key, another process's hash of `+52 1…` missed `+52…`. | The list had only the hash of its own spelling. | It also has those of the three countries' other forms, and of a foreign number after the country's exit code. |

Of 239,187 random mobile numbers from all regions, each now meets its national form. So does each without its plus, but for five islands' numbers, which have only 8 digits with their code.

## A network's own forms

A model tester had five forms of listed phones counted: an IMEI with no check digit, a spare 0 or a software version, an IMSI in a network access identifier, and a number as TBCD bytes.
`Spellings` now takes the IMSI out. `SignallingForms` gives the others a common hash in lists and checks. `OptOutCheckTest.anIdMeetsItsOptOutInTheFormsThatNetworksSignal` shows it.

Those others stay two phones towards k, if one network sends both forms. Fifteen digits may be an IMSI, whose last digit tells phones apart, and any bytes may be a pseudonym.
So only numbers that begin as IMEIs do are read as one. An IMSI that begins with 35, as a few Caribbean ones do, takes up to nine neighbours out with it.

## Two spellings under an older key

`PhoneHash` remembers the hash that each phone was first sent by, and sends that for its other spellings too. A phone with one spelling keeps its hash, so an upgrade makes no phone two.
Plain names are remembered too, or else ten plain rows before ten `sip:` rows would still be 20 phones. `SpellingsTest.twoSpellingsAreOnePhoneUnderAnOlderKeyToo` shows it.

**Cost.** Under an older key a feed gives this up to an eighth of its heap. Among a million phones, hashing a name went from about 0.25 to 0.7 µs of CPU, on a busy machine. A newer key pays neither.

## What is left

Each has a test in `SpellingsTest` or `OptOutCheckTest` that is expected to fail. The first two end with `cert rotate`.

- Under an older key, two spellings that come through different feeds or JSON requests are two phones towards k. So they are in a feed of 0.5.0, or one with more phones than it can remember.
  A feed that sees only `sip:39…` has the same input whether its neighbour sends `+39…`, or is of 0.5.0 and sends `sip:39…`. Those need different hashes.
- Under an older key, a hash that a library caller took from another process misses its opt-out, if its name was wrapped, as in `sip:39…@host`, and the list spells the phone otherwise. So it did in 0.5.0.
  The host is free text, so the list can't be hashed forward.
- With no `--country`, a number that the library does not list as mobile is two phones with and without its country's code. It could be any country's.
  Its opt-out holds, except for another process's hash of it with the code, under a list that has it without.
- `007` and `7` are one phone. The same two rows come from two phones, and from one phone whose second file went through a spreadsheet. Merging can lower a count, and splitting can break k.

## The fix

The cluster now [states its kind of id](kinds-of-id.md). `PhoneHashTest` has each case that was left:

- Under an older key, a spelling that would have a hash of its own is `invalid`. So no feed sends it, and no process hands out its hash.
- A list is taken only with a kind, and a number's kind has a country.
- Under a key that was made for its kind, an IMEI's forms are one phone, and the texts `007` and `7` are two.

**Cost.** Those spellings are refused until the keys are rotated. A cluster that states no kind still has only the plain rules, and a feed of 0.6.0 still hashes as it did.
