//! What the guards need of a configuration. The state file keeps it, for a boot at which the configuration has an error.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use neap_core::NodeId;
use serde::Deserialize;

use super::config::Config;
use super::source::MAX_FILE_MIB;

impl Config {
    /// The text of a configuration that has only the keys that decide the guards and their rules.
    pub fn outline(&self) -> String {
        let list = |prefixes: &[IpNet]| prefixes.iter().map(IpNet::to_string).collect::<Vec<_>>().into();
        let interfaces = self.peers.iter().filter_map(|peer| peer.interface());
        let peers: Vec<_> = interfaces
            .map(|name| toml::Table::from_iter([("interface".into(), name.as_str().into())]))
            .collect();
        let keys: [(&str, Option<toml::Value>); _] = [
            ("name", Some(self.name.as_str().into())),
            ("id", Some(i64::from(self.id.0).into())),
            ("addresses", Some(list(&self.addresses))),
            ("announce", Some(list(&self.announce))),
            ("announce_via_default", Some(list(&self.announce_via_default))),
            ("announce_table", self.announce_table.map(Into::into)),
            ("accept", self.filter.accept.as_deref().map(list)),
            ("protect", Some(list(&self.filter.protect))),
            ("ranges", Some(list(&self.ranges)).filter(|_| !self.ranges.is_empty())),
            ("table", Some(self.table.into())),
            ("device", Some(self.device.as_str().into())),
            ("peer", Some(peers.into())),
        ];
        toml::Table::from_iter(keys.into_iter().filter_map(|(key, value)| Some((key.into(), value?))))
            .to_string()
    }
}

/// What a configuration says of where its state and its socket are.
#[derive(Debug, Default, Deserialize, PartialEq)]
pub struct Whereabouts {
    id: Option<u16>,
    pub state_dir: Option<PathBuf>,
    pub control_socket: Option<PathBuf>,
}

impl Whereabouts {
    /// Reads each line by itself, so that an error elsewhere hides nothing.
    pub fn of(file: &Path) -> Self {
        let mut bytes = Vec::new();
        // A file that cannot be read says nothing.
        let _ = File::open(file).and_then(|it| it.take(MAX_FILE_MIB << 20).read_to_end(&mut bytes));
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<Self> = text.lines().filter_map(|line| toml::from_str(line).ok()).collect();
        let state_dir = lines.iter().find_map(|it| it.state_dir.as_ref());
        Self {
            id: lines.iter().find_map(|it| it.id),
            state_dir: state_dir.map(|dir| file.with_file_name("").join(dir)),
            control_socket: lines.iter().find_map(|it| it.control_socket.clone()),
        }
    }

    pub fn id(&self) -> Option<NodeId> {
        self.id.map(NodeId)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outline_keeps_all_that_decides_the_guards() {
        let parse = |text: &str| Config::parse(Path::new("neap.toml"), text).unwrap();
        let all = "name = 'a \"b\"'\nid = 7\naddresses = ['10.9.0.1/16', 'fd00::1']\nannounce = ['10.1.0.0/24']\n\
                   announce_via_default = ['10.2.0.0/24']\nannounce_table = 'main'\naccept = []\n\
                   protect = ['10.3.0.1']\ntable = 4000000000\ndevice = 'tun7'\n[[peer]]\ninterface = 'wg0'";
        for config in [all, "name = 'a'\nid = 1"].map(parse) {
            assert_eq!(parse(&config.outline()), config);
        }
    }
}
