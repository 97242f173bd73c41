# leak-55: one phone can count as two

**Found** as what [leak-26 and leak-39](kinds-of-id.md) left, in simulation, and listed by a model's review of this journal.
With no kind of id stated, an unusual spelling is another phone, for counts and for k. So is a roamer under an older key.

**Open.** No fix was tried, and no marked test shows it. State the kind of id.
