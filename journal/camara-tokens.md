# Access tokens without a shared secret

CAMARA clients trade credentials for a short-lived, scoped token. Any gateway must accept it, and revoking the key must end it.
But gateways share no secret and never talk to each other. All that they have in common is the catalog, which holds a hash of
each key and is copied to every node, storage servers included.

These options were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Random tokens, kept by the gateway that made them | They fail on the next gateway, and at a restart. |
| Sign with the gateway's TLS key, and carry its certificate | Sound, but tokens then depend on certificate renewal and revocation, and each request checks a chain. |
| A signing secret for all gateways | A new secret to deal out and rotate, on the untrusted side. |
| Sign with the key's hash | Whoever reads a catalog could act as any partner, which is what hashing the keys is there to prevent. |
| Encrypt the key itself under its hash | Chosen. Making a token needs the key, and opening one needs the hash. |

Each request opens the token and looks the key up again, so revocation needs nothing more. A token is about 290 characters.

The price: a token and a catalog together give the key, even after the token has expired. A partner can also make its own
tokens, which gains it nothing, since the key already has every scope.

That price was too high, since storage has the catalog. Tokens are now signed with the gateway's TLS key:
see [leak-9](bug-leak-9-token-and-scraper-give-too-much.md).
Such a token is a nested JWT of about 1,600 characters. It holds nothing of the key but its hash, and only a gateway can make one.
A gateway checks as many new tokens a second for a key as that key may send requests.
