//! Checks a run against Neap's promises and writes the report.
//!
//! The simulator and the lab feed one [`Judge`] with raw observations and call [`Judge::finish`]. It knows the
//! scenario, and so what happened to the network and when, but nothing of the routing protocol.
//!
//! Times count from the scenario's time 0; what lies past its end is left out of rates and delays. Unless a
//! method says otherwise, observations may come in any order, though roughly by time is fastest. The judge keeps a
//! small record of them, and decides at the end, when it also knows the daemons' logs.

mod causes;
mod cover;
mod delivery;
mod distances;
mod excuse;
mod flaps;
mod found;
mod growth;
mod ideal;
mod judge;
mod load;
mod locality;
mod observation;
mod outage;
mod paths;
mod period;
mod placement;
mod protected;
pub mod report;
mod restart;
mod room;
mod routes;
mod rules;
mod sightings;
mod stalls;
mod stuck;
mod summary;
mod swings;
mod tables;
mod tally;
pub mod terms;
mod timeline;
mod track;
mod verdict;

pub use causes::{ByCause, Causes};
pub use judge::Judge;
pub use observation::*;
pub use report::{Report, Verdict};
