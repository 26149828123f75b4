# Bug 295: a cut beside two tunnels that lose in bursts

[The loss model](../loss-in-bursts.md) fixed the flaps, and made a clean tunnel's cut take 2.6 s to repair beside two such tunnels. Its author, a Claude model, noted that. The cause, fix and test are those of [bug 400](bug-400-a-cut-passes-for-a-burst.md).
