# The cluster states its kind of id

Phones that had opted out were counted in new ways at each review: a local number in Trinidad, a Qatari number that looked Italian, a Benin number from before its renumbering, `idfa:` before a UUID.
Twelve classes guessed what an id was, and each wrong guess had earned another rule ([leak-25](bug-leak-25-a-line-that-matches-nobody.md), [leak-26](bug-leak-26-spellings-make-a-second-phone.md)).
The operator knows the answer, so the cluster now states it, and one parser reads both reports and lists.

A review of the structure estimated that this would remove 1,750 lines and add 300, at the price of one key rotation. The first figure was about right.
The second was not: the parsers take about 840 lines, and keeping earlier hashes with no rotation 340 more.

## What a number is

libphonenumber's `parse` finds a number in any text, so it gets only digits, and `isValidNumber` decides.

| Option | Why not, or why |
|---|---|
| Any number of a possible length | Benin's old 8 digits are still a possible length there. |
| Any number of a mobile's length | It takes new ranges, but also typing errors and counted-up ids. |
| **Only valid numbers** | Chosen. A range that is newer than the library is refused aloud, and `text` with a pattern takes it. |
| Nothing but the library | It does not join Mexico's `+52 1`, Argentina's `+54 9` or Brazil's ninth digit, which 0.6.0 did. Three rows of a table keep those opt-outs. |

Networks leave out the plus, so `33612345678` is a French mobile, and in Germany also a valid fixed line. The mobile reading wins.
The hashed name is a home number's national digits, or a foreign one's with its code, so both readings mostly have one name anyway. That merges Brazil's `51 96123 4567` with Peru's `+51 961 234 567`, as 0.6.0 did.

## An upgrade must change no hash

A feed of 0.6.0 may run beside a new one, and proxies remember a hash for 26 hours. So any spelling whose hash changes is a second phone.

| Option | Why not, or why |
|---|---|
| Rotate the keys | It stops the cluster, and partners need a new certificate. |
| Have the proxies forget all phones at the change | Old feeds go on sending the old hashes. |
| Keep all of the old rules for old keys | The guessing stays, with its splits. |
| Trust that plain ids keep their hashes under the new parser | They don't. 0.6.0 hashes `+97439033551` as `3933551`, and with no country `+447400123456` as `7400123456`. |
| **The key fixes each hash, and the kind only refuses** | Chosen. |

A key that is made for a stated kind says so, and hashes the parser's own name. Any other key hashes by `PlainIds`, which is 0.6.0's result for plain spellings, frozen.
A report is then taken only if its spelling has the same hash as its id's plain one. So stating a kind, or stating another, is safe at any time. A list may use any spelling, since its lines are never sent.

`PlainIds` was run against 0.6.0's own jars on random ids in 29 wrappings, under both older keys and in random countries. The first runs found four kinds of difference:
invisible marks around an id, dashes after a label, exit codes, and an exit code inside another. After those, none of 640,992 ids that it took had another hash. `PhoneHashTest` keeps a sample.

A cluster of 0.6.0 with no country and a list was upgraded node by node, on real processes. Its old feed went on sending `+39…`, beside a new one that sent the same phones as SIP addresses.
Each of 32 epochs stored the 300 phones that had not opted out, and no listed phone was counted by either feed or as JSON.

**Cost.** Under an older key, a network that sends IMEIs of 14 digits, or Russia's `8` form with no country, must state `text` with a pattern, or rotate its keys.

The kind must be known before `upgrade finish`, or new proxies could not read their list, and would take no JSON meanwhile. No new part may be stored then.
So it is a line in the audit trail, which 0.6.0 writes too and every restore keeps. From version 7 a part also has it, since the trail is trimmed.

## A feed that was not given the list

| Option | Why not, or why |
|---|---|
| Refuse a feed that has no list | The proxies can't tell whether it has the same one. |
| Mark listed rows at the proxy that takes them | One parcel may go through two proxies whose lists differ for a moment. Its holders would then have different bytes. |
| Check in the phone tables | Both holders would need the same list for each epoch, so the ledger would have to decide it. |
| **Feeds fetch the list, and proxies leave out a parcel that has a listed phone** | Chosen. A parcel is whole or absent, as after any fault. |

A new feed gets exact verdicts, and needs no lease: a copy that is behind costs reports, never an opt-out. Proxies enforce a reading after 3 s, so a healthy feed loses nothing when the list changes.
With a quarter of 400 phones listed, a feed of 0.6.0 that had no list got none of them counted. It lost half to four fifths of its other reports, and `status` named it.

**Cost.** With a list, each feed holds it, and a proxy looks up each row once, off its loop. A proxy that can't read its list now takes no reports at all, not only no JSON.

## A row's cost

The library takes 10 to 20 µs for a number here. 0.6.0 asked it about a block's first and last number, and that cache is what split the Qatari numbers.

| Option | Why not, or why |
|---|---|
| Remember each number | Forty million phones don't fit, and a list's numbers each come once. |
| Check a whole block before trusting it | That costs as much as its numbers would. |
| **Test the library's own mobile pattern** | Chosen. `MobilePlans` remembers no number, and leaves all doubt to the library. `NumberParserTest` holds the two equal in every country. |

At first it knew only home numbers and those with a plus, and a roamer's number with no plus took 19 µs.

These are nanoseconds of CPU to parse and hash one id: the median of three alternate runs, and the worst. Each run is the best of three passes over 200,000 random ids, after two to warm up.
The machine was busy, so only figures in one row compare. Numbers are under `--country IT`.

| Id | 0.6.0 | A key made for the kind | An older key |
|---|---|---|---|
| `+393471234567` | 866 (1,002) | 481 (608) | 1,244 (1,443) |
| `393471234567` | 765 (832) | 380 (430) | 751 (877) |
| `3471234567` | 1,493 (1,507) | 1,018 (1,023) | 1,614 (1,665) |
| `+39 347 123 4567` | 1,073 (1,357) | 798 (1,266) | 1,133 (1,500) |
| `sip:393471234567@…` | 3,531 (4,593) | 2,736 (3,228) | 4,369 (6,728) |
| `447400123456`, a roamer | 350 (451) | 1,162 (1,762) | 1,231 (1,732) |
| An IMSI | 391 (398) | 335 (409) | 413 (443) |
| An IMEI | 463 (670) | 485 (701) | 486 (731) |
| A UUID | 5,316 (5,482) | 946 (986) | 3,158 (3,321) |
| `u12345678` | 814 (1,553) | 207 (455) | 290 (500) |

A roamer with no plus is the one that costs clearly more, since it is tested as a home number first. The trial's roamers also share only 1,000 blocks, which flatters 0.6.0.
A fixed line, and a text that is refused, still go through the library.

An older key pays for both the parser and `PlainIds`. That still goes by blocks, since the earlier hashes did, and remembering a block changes no result.
With an object for each block it cost two to four times what 0.6.0 did. One `long` for each brought that to the figures above.

## Every spelling that a later kind refuses

```sh
./throng set --dir c ids=number country=IT      # or ids=imsi, or ids=text 'id-pattern=u[0-9]+'
```

This needs no restart, and changes no phone's hash. A phone with two hashes would be two of a group's k users, so hashes change only with the phone key.
A key that was made before the kind was stated, or by 0.6.0 or earlier, therefore keeps the rules for no kind. Where those would make a second phone, reports are `invalid`:

- an IMEI without its check digit;
- a number in a form that those rules don't join to its form with a plus, such as Russia's `8 912…` in a cluster that was made with no `--country`;
- a rare wrapping, such as `phone-context`. Under a key from 0.5.0 or earlier, also bytes, a SIP address with no plus, and the three countries' second forms.

Under such a key, a few roamers' numbers are also two phones with and without their plus. An opt-out covers both.

Lists may use all of these. If your reports do, state `text` with a pattern of just their form, such as `\d{14}`, and write the list in that form.
Or upgrade every feed, and [rotate the keys](../docs/guides/certificates.md#rotate-the-keys), which stops the cluster. The new key takes every spelling of the stated kind, and no other kind.
