# Holding every node to the same parameters

## The problem

A stored object is a number in a grid, and only `settings.json` said which grid. With `bounds` edited in every folder, a closed mean of
1,047 became 0.14, and `status` said that all was well. Nodes whose k differed started, and worked together.

## Options

| Option | Why not, or why |
|---|---|
| Put them in the catalog | A cluster's first catalog is never published, and is in the same editable file. A node hears of a later one only after it has begun its job. |
| Put their digest in each certificate | It needs no peer, but every older cluster would have to renew its certificates first, and a digest can't name what differs. |
| Record them in `data/` at the first start | An empty node with wrong settings records the mistake, and then refuses the right settings. |
| The caller states them too | The fault run's P5 check allows a proxy to send storage nothing but releases. One side is enough, since every caller checks. |
| **A node states them in the first frame of each link; it records them when another node first agrees** | One rule for proxies, storage, gateways, feeds and operators. That frame was empty, and 0.3.0 ignores its body, so a rolling upgrade works. |

A node with no record asks four storage servers before its role starts, so a wrong proxy does not reach the ledger. It takes two that disagree
to stop it, since one may be the wrong one, or hostile. A node with a record never stops on another's word.

All parameters are held, `retention` and `grace` too: one proxy with a short retention would expire history for good. They are the values at
creation. A command that changes one from a future hour should put the change in the ledger, and leave these alone. A parameter that only one side knows
is not compared, so a release can add one.

## What it does not catch

0.3.0 recorded nothing. If every folder is given the same wrong `bounds` before its first start on a later release, nothing is left to tell by.
Two empty nodes with the same mistake may confirm each other; the rest still refuse them, and they must be emptied again. A wrong proxy that starts while no storage server is up
can join the ledger until two nodes have answered it, and can seal nothing.

## The one case that is missed

If every folder is edited before the first start after 0.3.0, only the size of the area and its cells is checked. Delete any `data/parameters` when you undo that edit.
