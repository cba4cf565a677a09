# Settings that are misread in silence

## The problem

Outside checks of d587147 found four. `CATENA_SHARD=600` founded 16 shards for good. `1,5GiB` was 15 GiB. In `a, b, c` only the first address worked. And `rack1`, `Rack1` and `rack1 # top row` were three racks, so a chain could look spread while it was in one. Reading the decoders showed more of the kind: `010` was eight, `NaN` passed every limit, `1Gb` was bytes, `0.5` was a size of zero and so the default, an empty `CATENA_DIR` was the current folder, and a `--stand-in-grace` of zero was five minutes.

The rule: read a value as it was meant if it can mean only one thing, and otherwise refuse it.

## Variables

The program never sees the file. systemd leaves a comment in the value, Docker leaves the quotes too, and a shell leaves the carriage return. So one function takes all of these off each setting's variable before the flags are parsed. The command line stays exact.

Two things must survive that. A data folder whose path has a comment in it is still found, because a path that exists is left alone. And a folder whose node was named `db1 # first` keeps that name.

A first rule took every ` #` for a comment. It would have merged `rack #1` and `rack #2`, so a number or a letter after the sign is part of the name.

| For a variable that is no setting | Why not, or why |
|---|---|
| Refuse all that start with `CATENA_` | Images and scripts have their own, such as `CATENA_VERSION` |
| Only warn | The shards are fixed before anyone reads the log |
| Refuse near misses, and warn of the rest | Chosen |

A typo is always refused. A rewording, such as `CATENA_DATA_DIR`, or another command's setting, such as `CATENA_RACKS` on a node, may be there for a reason, and is refused only while the setting that it resembles is not given. Kubernetes' variables are known by their form. One of them, `CATENA_PORT=tcp://...`, is also a setting of `up`, and stopped it.

## Racks

Refusing capitals and comments would have kept existing clusters from starting. So a name has one spelling, in lower case, which the service also gives to the records of absent nodes. Punctuation is not folded, since `1-11` and `11-1` are two racks. A name that differs from a known one only in punctuation or leading zeros is refused when it first appears, and never if a node already has it.

## The check

The two files of `deploy/`, pointed at loopback, were saved in 47 other ways and loaded with no trimming at all, into a real member and node. 37 gave the same cluster, and one a name that was changed on purpose. 8 were refused: files with carriage returns alone, which are one line, and files that lacked a needed value. One broke the harness's own printing.
