# leak-55: one phone can count as two

**Found** as what [leak-26 and leak-39](kinds-of-id.md) left, in simulation, and listed by a model's review of this journal.
With no kind of id stated, an unusual spelling is another phone, for counts and for k. So is a roamer under an older key.

**Open: no rule can be right.** With no kind, `u-17` and `U17` are one phone in one network's feed and two in another's, and the text is all that a feed has.
A rule that joins them makes two phones one, and one that refuses either loses a feed whose every id is so spelt. A new rule would also change hashes, which [an upgrade must not](kinds-of-id.md#an-upgrade-must-change-no-hash).
Stating the kind supplies the missing fact, and rotating the keys mends the roamers. No marked test shows it.
