# Most of the machine for rows and tables

## The problem

Nine proxies of 32 GB outlived a site with about 150 million phones, while two thirds of their memory was free.
The heap could grow to half of the machine, and [the account](one-account-of-memory.md) had four fifths as much. A fifth of that was for three epochs of rows.
