# leak-24: a crowd on excluded ground shows in the rest object

[The design](excluded-ground.md#what-shows) has the figures. It was listed as a limit, and may well be one: while the total is exact, leaving the crowd out shows each visitor.

A reviewer, a model, moved it. A limit needs a measurement of what every fix would leak, and the other options were only argued. One was not weighed at all: a total that is held back while any ground is excluded.

It has no test yet.
