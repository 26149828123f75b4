//! What a client can ask, and the answer when it is refused.

use serde::{Deserialize, Serialize};

use super::{errand, flows, history, policy, sla};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case")]
pub enum Request {
    /// Answered with a `Status`.
    Status,
    /// Answered with an array of `Peer`.
    Peers,
    /// Answered with an array of `Route`.
    Routes,
    /// Answered with an `Explanation`. The destination is a node's name or id, or an address.
    /// With a port, or anything in `sender`, the question is about those flows.
    /// With `local` no other node is asked, so the paths have no hops.
    Why {
        destination: String,
        #[serde(default)]
        local: bool,
        #[serde(flatten)]
        sender: flows::Sender,
    },
    /// Answered with `flows::Flows`.
    Flows(flows::Query),
    /// Answered with a `history::History`.
    History(history::Query),
    /// Answered with an `sla::Sla`.
    Sla(sla::Query),
    /// Answered with an array of `sla::Series`.
    SlaSeries,
    /// Answered with the name of the site that a node or an address is in.
    Site { destination: String },
    /// Answered with the `sla::Whereabouts` of a site, a node or an address.
    Whereabouts { destination: String },
    /// Answered with a [`FleetMap`](crate::map::FleetMap). With `local` no other node is asked, and there are no flows.
    Map {
        #[serde(default)]
        local: bool,
        #[serde(default)]
        flows: bool,
    },
    /// Has the node of that id do an errand, or with none this one. Only `neap` of the same version should send it.
    Errand { node: Option<u16>, errand: errand::Errand },
    /// Answered with `Connections`.
    Connections,
    /// Reads the configuration file again. Answered with a `Reloaded`, once it is in force.
    Reload,
    /// Answered with the policy in force as `policy::Packed`, or with `null`.
    Policy,
    /// Checks a policy, and puts it in force on this node, from which it spreads. Answered with a `policy::PolicyStatus`.
    Apply { policy: policy::Packed },
    /// Makes the node, or one peer's tunnel, a last resort. Answered with a `Drained`.
    Drain { peer: Option<String> },
    /// Ends that. With the ticket of a drain, it takes that request back, and ends what no other has asked for.
    /// Answered with a `Drained`.
    Undrain {
        peer: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        ticket: Option<u64>,
    },
    /// Lifts the guards of a node that is gone, by its name or id, or of one prefix. Answered with a `Forgotten`.
    Forget { node: String },
    /// Answered with the seats of the pools' present members, in Base64. Their signatures may not have been checked.
    Seats,
    /// Has a member give its id back, and stop. Answered with a `pools::Leaving`.
    Leave,
}

impl Request {
    /// An unknown key is an error: without its `peer`, a drain would be of the whole node.
    pub fn parse(line: &[u8]) -> serde_json::Result<Self> {
        let given: serde_json::Map<_, _> = serde_json::from_slice(line)?;
        let request: Self = serde_json::from_slice(line)?;
        // `deny_unknown_fields` would overlook the commands that have no fields.
        let known = serde_json::to_value(&request)?;
        // A key that is null says nothing, and may be one that is left out when a request is written.
        match given
            .keys()
            .find(|key| known.get(key).is_none() && !(given[*key].is_null() && request.only_reads()))
        {
            Some(key) => {
                Err(serde::de::Error::custom(format_args!("unknown key `{key}`; the form is {known}")))
            }
            None => Ok(request),
        }
    }

    pub fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::Status
                | Self::Policy
                | Self::Seats
                | Self::Peers
                | Self::Routes
                | Self::Flows(_)
                | Self::Site { .. }
                | Self::Whereabouts { .. }
                | Self::Why { local: true, .. }
        )
    }
}

/// The answer to a request that the daemon will not serve.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub error: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_that_is_not_given_is_not_sent_but_may_be_null() {
        let request = Request::Flows(flows::Query::default());
        assert!(!serde_json::to_string(&request).unwrap().contains("class"));
        assert_eq!(Request::parse(br#"{"command":"flows","class":null,"tenant":null}"#).unwrap(), request);
        assert!(Request::parse(br#"{"command":"flows","klass":"games"}"#).is_err());
    }
}
