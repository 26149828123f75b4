//! Two routers, packet by packet: what do they take their tunnels' capacities to be?

mod belief;
mod evidence;
mod host;
mod narrow;
mod noise;
mod rig;
mod underlay;
