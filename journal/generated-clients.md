# Clients that are generated from the OpenAPI document

Every response was held to `openapi.json`, but no client had been generated from it. Those that were dropped an area's coordinates, since `Area` declared only `type`, and the Java one did not compile, for an enum of one boolean.
A validator passes both. So the module `openapi` now generates the default Java client and `typescript-fetch`, sends 15 questions through their own types to a real gateway, and compares each answer with the one that plain JSON gets.

| Option for `Area` | Why not, or why |
|---|---|
| Any object | Clients get a map, and no help. |
| One object with every member | The Java client sends each list that is not set as `[]`, and the gateway refuses a Polygon with `features`. |
| **A schema for each type, with a discriminator** | Typed in both languages. |

Running them found three more faults, of which reading had shown none:

- A discriminator with no `mapping` makes TypeScript that does not compile.
- The Java client sent `"bbox": []` for a heat map of the whole service area, and got 400. An optional list must be nullable.
- `typescript-fetch` sends an OAuth token without `Bearer`, so its user must add that for CAMARA's routes.

**Cost.** About 25 s in the build, beside other modules. The document no longer says that a `step` may be a number, or that a question has exactly one of `place` and `area`, but in words: generators make wrapper classes of both.
