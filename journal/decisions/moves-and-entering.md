# A move in one round trip, and entering in four

## The problem

An invited player closed its socket and then opened another: TCP, TLS, the upgrade, `Hello` and `Subscribe`. At 80 ms its view stood still for 1.2 s, since the first attempt was given up too. With eight active worlds, two players in three are invited. Entering took the same five to seven round trips.

## What was built

- The new socket is opened while the old one plays on, as [a spare is](asking-another-node.md). The hello goes last, and the old socket is closed with it, so one link feeds the view at a time.
- `Speaks` follows the upgrade without waiting for the hello. So the client knows in time that it may put one `Subscribe` behind its `Hello`, on its very first connection. The gateway keeps that until the welcome.
- Such a `Subscribe` resumes on the guess that the schema is the same. If the welcome shows another, the client reconnects, and does not try to make sense of the answer.

| `far-players` at 100 ms and 1% | At f116f0ee | By the design | Measured: Rust; TypeScript; C# without TLS |
|---|---|---|---|
| Round trips to enter | 5 to 7 | 4, a commit and the view | 5.0; 7.2; 5.3 |
| An invited player's freeze | 1,200 ms | 100 ms, a commit and the view | 158; 169; 164 ms |

**Both miss their targets of 4 and 100 ms.** It is one run, on a machine whose load was 130. The freeze was the round trip plus 45 to 70 ms on nearly every link, where a plain reply took 12 to 20 more. At 250 ms Rust entered in 4.5 round trips.
Node and Mono were still starting while their players entered. We did not find out how much of the rest is the machine's.

## What was set aside

| Option | Why |
|---|---|
| Sending a new player to the right node in place of its welcome | It doubles the entry of two players in three, to save them a move of one round trip |
| Reading the old link until the new one is welcomed | The view would pass the position that the new link resumes from. Events have no positions, so those in between would come twice |
| Handing over at the attachment's position | This is what would end the freeze. The old node brings the view to the position of the new `Attach` and closes; the new one resumes from there. The client must then hold the new link's frames until the old has ended, and fall back if it never does. Not built |
| Sending calls behind the hello too | They are packed for a schema, which the welcome brings |
