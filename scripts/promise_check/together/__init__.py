"""A second timetable, in which sealing, rules, found tunnels, a pool and real shapers meet."""
