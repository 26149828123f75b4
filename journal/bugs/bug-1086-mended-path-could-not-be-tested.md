# Bug 1086: a mended dark path stayed closed once a sound tunnel of it was drained or cut

**Found by** a tester of the core, a Claude model, on real daemons. 0.4.0 did not have it.

**How it showed.** A path was dark at its last tunnel for 35 s. Just before that mended, its first tunnel was drained, which had a bypass 1 ms longer. The flow stayed at 84 ms beside 14, and would have for an hour.

**Cause.** The last suspect was tested only by the path on which it was found, and no test may cross a drained or missing tunnel.

**Fix.** The test takes a path of today's map through all the suspects. It keeps to the old path wherever that has not become dearer than a way round, since a fault may need two of its tunnels together.

**Cost.** One search of the map for each suspect and one more, at each test of the dark path itself. A tunnel that is still a suspect and is drained gets no test until it is undrained, as before.

**Test.** `a_mended_path_is_opened_though_a_sound_tunnel_of_it_is_drained_or_cut` failed before. The tester's script passes with a drain, a cut and a lossy way round, and so does its control.
