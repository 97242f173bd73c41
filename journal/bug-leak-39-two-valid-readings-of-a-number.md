# leak-39: a number with two valid readings can be two phones

**Fixed.** A model tester wrote 339,672 spellings of random mobile numbers, for every country and under three kinds of key. Two cases had a second hash, and so miss their opt-out too.

- In Brazil, a roamer's ten digits with no plus, such as Norway's `4791234567`, are also a Brazilian mobile number from before the ninth digit. `SecondForms` adds that digit, and `+4791234567` keeps its own name.
  Denmark's and Singapore's numbers do the same. One such number also split in Austria, under an older key.
- In Gabon, libphonenumber holds both `+2416197624` and `+24106197624` valid. It prints the first as `06 19 76 24`, and reads that as the second.

## The fix

A foreign number's name is now that of its digits without the plus, whatever those are read as. So the two readings are one phone, as Brazil's and Peru's were. Gabon's short form gains its 0.
Only keys that are made for a kind hash by that name, and no release had made one.

An older key's hashes can't change. The plan was to refuse one of the two spellings there, but that would have refused every Norwegian in Brazil, or many of a country's own numbers.
So a list's line stands for both readings. A roamer who is sent both with and without a plus is still two phones under such a key, as in 0.6.0, until `cert rotate`.

1,320,320 new spellings were then tried, in every country and under four kinds of key. That found two more cases:

- A Mexican line such as `5993181806` missed Bonaire's `+5993181806`. The quick test of plans knows only the main country of a shared code, so the library is now asked for those.
- In Hong Kong, `0081 90 1617 7469` is both the way to Japan, and a carrier's exit code before an American number. It is refused. A first rule also refused Mongolia's ordinary `001 501…`, which `NumberParserTest` caught.

After that, none split, and no line missed its phone.

**Cost.** A roamer's number is parsed twice, and a few more pairs of people are one phone. That can lower a count, but can't break k.
