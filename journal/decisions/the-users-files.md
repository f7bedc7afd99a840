# Commands keep the user's files

## The problem

`generate --out ../bot/src` replaced a game's own `world.rs` without a word. Reading every write of the binary found two more of the kind.
`cluster certificates` replaced any `NAME.pem` and `NAME.key`, and even `authority.key` if its certificate had been moved. `sim --trace` replaced any file.
`cluster secrets` and `cluster reader` already checked.

The rule: a command replaces only a file that it recognises as its own, and checks all of them before it writes any.

## Choices

| Option | Verdict |
|---|---|
| A list of the files that were written, kept beside them | Folders from earlier releases have none, and it is one more file to commit |
| A `--force` flag | Not needed: moving the file is as easy, and cannot become a habit in a script |
| **The file's own mark:** its first line, a certificate's subject, a trace's title | Chosen |

The C# client's files had no header. They now have `<auto-generated>`, which also ends the warnings under `Nullable`: a .NET 10 project builds with none.

**A wrong guess.** Their older copies were first recognised by the present source's first line. That failed within the hour, when a path in one such comment changed.
The released first lines are now listed in `bindings/src/headerless.txt`.

## Names that collide

`cast_1_2` and `cast_12` are both `Cast12` in C#. Giving the second an underscore would let a new reducer take the name over, and a game's calls would go to it in silence.
So both keep the module's spelling, as `Cast_1_2` and `Cast_12`, and a game that used `Cast12` stops compiling.
