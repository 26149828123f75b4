# Import circles, and where rival laws live

## The problem
A reader who followed a route through the daemon kept coming back to where they began. A script that resolved every `use` and path found nine circles between
sibling modules. The worst held ten of the daemon's top modules, and 34 files.

## What tied them
No circle came from the design. Each came from a small thing that lay above one of its users:

| thing | was in | made |
|---|---|---|
| keys | `secure` | `config` need `secure`, which needs `config` |
| the UDP port | `forward` | `config` need `forward` |
| a metric in milliseconds | `node` | `map` need `node`, so `control`, `inbox` and `forward` did too |
| table cells | `tables` | `map` need `control`, which needs `map` |
| a train's order, a tunnel's backlog, the ECN bits | their first user | circles of 7, 4 and 2 files |

The first guess was that `inbox` had to be split in two, as it carries both control packets and operators' requests. That would have cost a second wait in the control loop, and broken no circle.
One real knot showed only at run time: the kernel thread waited on a cell that the control thread filled with the forwarding plane. It is now handed the plane.

What is left are parents whose `impl` is spread over child files, as `Routes`, `Router`, `Node` and `World` are. Undoing those seemed to need public fields, so they stayed [at first](#the-last-circles). `Node` has since been [split into parts](node-without-io.md).

## Rival laws
The rivals' own code was already in the simulator, but the core had a boxed cost rule on every link and three branches for other ways to repair.

| option | verdict |
|---|---|
| a type parameter on `Router` | not built. It would reach `Link`, `Routes` and every signature that names them |
| a copy of the core in the simulator | not built. A rival must differ in one part only, and copies drift |
| **a Cargo feature, with constant answers without it** | chosen. All its `cfg`s are in `law.rs`, `rivals.rs` and `lib.rs` |

Cargo joins features within one build, so `cargo build` of the whole workspace gives `neap` the hooks too, with nothing to select them. The package and `cargo install` build `neap` alone.

## How the moves were checked
Each was built with its parent, and both ran seven scenarios and the five rivals. Reports and traces were the same byte for byte.

## Cutting the daemon into crates

The daemon was one crate of 30,000 lines, and a comment was all that kept its layers apart. `api`, `config`, `tunnel`, `cli` and `sys` were cut out by moving files; `history` and `host` followed with their redesigns. That left about 12,000 lines.

- `sys` was not planned so early. `tunnel` asks the kernel for a path's source address, and passing that in as an argument would have been more than a move.
- The inventory stayed in `config`, since it uses the parser's private checks to name the line at fault.
- The only logic that changed is that `Totals` became a type of its own, as Rust allows no methods on another crate's.

The help of the program and of seven commands was the same byte for byte, and the tests kept their names and assertions. Forwarding speed was not compared.

## The last circles

A script that follows re-exports, and counts a parent and its child too, still found 23 circles. The largest had 22 files of the lab, 17 of the ingress and 10 of the vector.

Most had one shape: a file held both a part of a large type's state and some of that type's methods.

| option | verdict |
|---|---|
| move the large type to a file of its own | not built for the core. All its fields would have to be opened |
| **move the part below the type, or beside it if it is only a few fields** | chosen. The large type's fields stay private, and some fields of the parts are opened to their folder |

No file now imports one that imports it. Methods of one type still call each other across its files, as in `Routes`, `Route` and `World`.

Eight scenarios and five seeds of each of the search's four families gave the same reports and traces, byte for byte. The lab's moves came later, and lie outside the simulator.
