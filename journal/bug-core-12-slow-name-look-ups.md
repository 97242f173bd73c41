# core-12: Slow name look-ups block disk writes and sealing

**Found by** the `reading` tester as a lead, and shown by the `nodes` tester. Both are models.

With nodes listed by name, look-ups that failed after 20 s, and one storage server dead, verdicts took 46 s.

Every attempt to dial looked its name up on one of the node's eight worker threads, which also scan, sign and write to disk. A dead peer is dialled again every second, so the look-ups soon held all eight.

`NameResolver` has threads of its own, and at most one look-up under way for each name. The only other look-up in a server is of its own address, once, before it starts.

`NameResolverTest` shows both halves. A node whose name can't be looked up is still unreachable once its link closes.

**Cost.** A thread for each name that is being looked up. It was not measured.
