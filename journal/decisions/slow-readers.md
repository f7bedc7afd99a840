# Slow readers

## The problem

A client that read more slowly than its view changed was found 27 s behind, and nothing told it so. Updates were merged only once the
socket refused bytes.

## Options

| Option | |
|---|---|
| `TCP_NOTSENT_LOWAT` | It was already set, to 64 KiB. It limits what *our* kernel holds. A program that reads slowly keeps the backlog in its *own* kernel's buffer, which has acknowledged it all. And at a player's 7 kB a second, 64 KiB alone is nine seconds |
| A new message, by which a client acknowledges positions | Exact, but it changes the protocol and three clients, and does nothing for those already shipped |
| A limit on unacknowledged bytes | No one number suits both 7 kB a second and a large view on a long, fast link |
| **A WebSocket ping after a write, and a limit on the time until its pong** | Every library answers a ping when it reads it, so the pong measures the whole path |

## The rule

Writing goes on for a *window* of time after a ping, and then waits for the pong, while updates are merged. The window is a second. A pong
that takes longer closes it, and each prompt one opens it by an eighth.

Opening it at once would let the reader fall a whole window behind again after every merged update. Keeping it shut until a pong is very
prompt would keep a distant player at one write for each round trip for ever.

In the model in `flow_control.rs`, a client that reads half as fast as changes come is over 25 s behind after a minute without this, and
never 3 s behind with it. One with a round trip of 700 ms is never kept waiting.

With a real node, 60 of Lanternfall's players read through a proxy that took 2.5 kB a second for each, for 40 s. Every view that was
checked was right, and nobody was disconnected.

| | Replies that took over 5 s | Reply p50 | Watcher p50 |
|---|---|---|---|
| Before | 57% | Over 5 s | Over 5 s |
| Pinging after 16 KiB | 7% | 1.6 s | 1.9 s |
| After 8 KiB | 1.7% | 1.3 s | 1.5 s |

## Limits

- A client that has never answered a ping is never made to wait for one, so a hand-written client that ignores them works as before.
- A browser answers pings outside the page. This helps it on a slow link, but perhaps not when it is the page's script that is slow.
- Answers to a client's own `Ping` are never held, or it would take the node for dead.
- A ping is a write of its own, so a client that keeps up is pinged only once a second and 8 KiB have both gone by. For a busy player
  that is 2% more writes. We tried 16 KiB to halve that, and the model's reader fell 3.3 s behind.
