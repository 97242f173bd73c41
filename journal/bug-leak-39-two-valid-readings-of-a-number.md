# leak-39: a number with two valid readings can be two phones

**Open.** A model tester wrote 339,672 spellings of random mobile numbers, for every country and under three kinds of key. Two cases had a second hash, and so miss their opt-out too.

- In Brazil, a roamer's ten digits with no plus, such as Norway's `4791234567`, are also a Brazilian mobile number from before the ninth digit. `SecondForms` adds that digit, and `+4791234567` keeps its own name.
  Denmark's and Singapore's numbers do the same. One such number also split in Austria, under an older key.
- In Gabon, libphonenumber holds both `+2416197624` and `+24106197624` valid. It prints the first as `06 19 76 24`, and reads that as the second.

No fix has been tried. Digits with two readings should get one name, as Brazil's and Peru's do. That changes hashes, so it must come with a key. `PhoneHashTest` has both cases.
