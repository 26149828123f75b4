//! Two routers, packet by packet: what do they take their tunnels' capacities to be?

mod evidence;
mod host;
mod limits;
mod narrow;
mod nested;
mod noise;
mod rig;
mod underlay;
