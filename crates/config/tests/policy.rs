//! Inventories that ask for a policy, and the files that come of them.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use neap_config::fleet::{self, Plan, Written};
use neap_config::keys::{PrivateKey, PublicKey, keygen};
use neap_config::policy::{Format, Policy, SigningKey, seal};
use neap_config::{Config, Settings};

struct Desk(tempfile::TempDir);

impl Desk {
    fn new() -> Self {
        let desk = Self(tempfile::tempdir().unwrap());
        for key in ["a", "b"] {
            keygen(&desk.path(key)).unwrap();
        }
        desk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, inventory: &str) -> Result<Plan, String> {
        fs::write(self.path("fleet.toml"), inventory).unwrap();
        let plan = fleet::plan(&self.path("fleet.toml"), &self.path("out"), &mut Vec::new());
        plan.and_then(|plan| plan.carry_out().map(|()| plan)).map_err(|error| format!("{error:#}"))
    }

    fn policy(&self, inventory: &str) -> Policy {
        self.write(inventory).unwrap().policy.unwrap()
    }

    fn config(&self, node: &str) -> Config {
        Config::load_without_key(&self.path(&format!("out/{node}.toml"))).unwrap()
    }
}

/// A chain of nodes, each with a network.
fn chain(nodes: usize) -> String {
    let mut text =
        "networks = ['10.126.0.0/16']\nconfig.state_dir = '/var/lib/neap'\n[policy]\nkey = 'a'\n".to_owned();
    for node in 1..=nodes {
        let _ = writeln!(
            text,
            "[[node]]\nname = 'n{node}'\nconfig.announce = ['10.{}.{}.0/24']",
            node >> 8,
            node & 255
        );
    }
    (1..nodes).for_each(|node| _ = writeln!(text, "[[tunnel]]\na = 'n{node}'\nb = 'n{}'", node + 1));
    text
}

#[test]
fn a_new_network_needs_only_the_policy() {
    let (desk, inventory) = (Desk::new(), chain(300));
    assert_eq!(desk.write(&inventory).unwrap().counts(), Written { new: 301, ..Written::default() });
    assert_eq!(desk.write(&inventory).unwrap().counts(), Written { unchanged: 301, ..Written::default() });
    let plan = desk.write(&inventory.replace("'10.0.7.0/24'", "'10.0.7.0/24', '172.16.0.0/24'")).unwrap();
    let reloads =
        plan.changes.iter().filter(|it| it.node.is_some()).map(|it| it.reload(plan.policy.as_ref()));
    assert_eq!(Vec::from_iter(reloads), vec![Some(Ok(Vec::new())); 299]);
    assert_eq!(plan.policy.as_ref().unwrap().version, 2);
    assert_eq!(Settings::new(desk.config("n7"), plan.policy).in_force.announce.len(), 2);
}

#[test]
fn a_file_and_the_policy_together_are_the_file_that_a_fleet_without_one_gets() {
    let more = "[[tenant]]\nname = 'acme'\nprefixes = ['10.0.1.0/24']\n[[class]]\nname = 'all'\nmatch = {}\n\
                [[node]]\nname = 'x'\nmay_announce = ['10.5.0.0/16']\nconfig.announce_via_default = ['0.0.0.0/0']\n\
                config.class = [{ name = 'own', match = { tenant = 'acme' } }]\n";
    let ([with, without], inventory) = ([Desk::new(), Desk::new()], chain(2) + more);
    without.write(&inventory.replace("[policy]\nkey = 'a'\n", "")).unwrap();
    for node in ["n1", "x"] {
        let policy = with.policy(&inventory);
        let joined = Config::clone(&Settings::new(with.config(node), Some(policy)).in_force);
        let plain = without.config(node);
        let joined = Config { seed_ranges: Vec::new(), ..joined };
        assert_eq!(Config { policy: None, policy_keys: Vec::new(), version: plain.version, ..joined }, plain);
    }
}

#[test]
fn no_byte_of_a_policy_can_be_changed_added_or_cut_off() {
    let desk = Desk::new();
    desk.policy(&chain(1));
    let text = desk.policy(&chain(1).replace("key = 'a'", "key = 'b'\nformer_key = 'a'")).text();
    let problem = |text: &str| Policy::parse(Path::new("p"), text).unwrap_err().to_string();
    for at in 0..text.len() {
        let mut changed = text.clone().into_bytes();
        changed[at] ^= 1;
        problem(str::from_utf8(&changed).unwrap());
        problem(&text[..at]);
        problem(&format!("{}\n{}", &text[..=at], &text[at + 1..]));
    }
    assert!(problem(&text[..text.len() / 2]).contains("cut off"));
    assert!(problem(&text.replace("format 2", "format 3")).contains("later release"));
    assert!(problem(&text.repeat(10_000)).contains("over 4 MiB"));
}

#[test]
fn a_peer_keeps_the_one_of_its_two_keys_that_is_not_revoked() {
    let [one, old, new] = [1, 2, 3].map(|seed| PrivateKey::new([seed; 32]).public);
    let inventory = |keys: String| {
        let first = format!("name = 'n1'\npublic_key = '{one}'\nendpoint = '192.0.2.1'");
        chain(2).replace("name = 'n1'", &first).replace("name = 'n2'", &format!("name = 'n2'\n{keys}"))
    };
    let desk = Desk::new();
    desk.policy(&inventory(format!("public_key = '{old}'\nnext_public_key = '{new}'")));
    let outdated = desk.config("n1");
    let revoking = |key| {
        inventory(format!("public_key = '{new}'"))
            .replace("[policy]", &format!("[policy]\nrevoked_keys = ['{key}']"))
    };
    let settings = Settings::new(outdated.clone(), Some(desk.policy(&revoking(old))));
    assert_eq!(settings.with_file(outdated).in_force.peers[0].kind.keys(), [new]);
    assert!(desk.write(&revoking(new)).err().unwrap().contains("belongs to n2"));
}

#[test]
fn slips_in_an_inventory_with_a_policy_are_named_and_change_nothing() {
    let (desk, good) = (Desk::new(), chain(2));
    desk.policy(&good);
    for (right, wrong, problem) in [
        ("key = 'a'", "key = 'c'", "fleet.toml:4: policy.key: `c` does not exist"),
        ("key = 'a'", "key = 'c'", "make it with `neap keygen --signing /"),
        ("key = 'a'", "key = 'b'", "did not sign the last policy"),
        ("key = 'a'", "key = 'a'\nspare_keys = ['x']", "is no signing key"),
        ("key = 'a'", "key = 'a'\nrevoked_ids = [2]", "belongs to n2"),
        ("key = 'a'", "key = 'a'\nversion = 0", "out of range"),
        ("'/var/lib/neap'", "''", "needs a directory to store the policy in"),
        ("[policy]\nkey = 'a'\n[[node]]", "[[node]]\nrevoked = true", "takes a signed policy"),
        (
            "name = 'n1'",
            "name = 'n1'\nconfig.class = [{ name = 'c', match = { tenant = 'x' } }]",
            "is no tenant",
        ),
    ] {
        let error = desk.write(&good.replace(right, wrong)).err().unwrap();
        assert!(error.contains(problem), "{error}");
    }
    assert!(desk.write(&good).unwrap().changes.is_empty());
}

#[test]
fn a_file_without_policy_keys_must_say_all_that_the_stored_policy_enforced() {
    for is_encrypted in [false, true] {
        let desk = Desk::new();
        let mut inventory = chain(3).replace("/var/lib/neap", desk.0.path().to_str().unwrap());
        for node in (1..=3).filter(|_| is_encrypted) {
            let (name, key) = (format!("name = 'n{node}'\n"), PrivateKey::new([node; 32]).public);
            inventory = inventory
                .replace(&name, &format!("{name}public_key = '{key}'\nendpoint = '20.0.0.{node}'\n"));
        }
        let file_of = |inventory: &str| {
            desk.write(inventory).unwrap();
            fs::read_to_string(desk.path("out/n2.toml")).unwrap()
        };
        let without_policy = |inventory: &str| file_of(&inventory.replace("[policy]\nkey = 'a'\n", ""));
        let refusal = |text: &str| {
            fs::write(desk.path("neap.toml"), text).unwrap();
            Config::load_without_key(&desk.path("neap.toml"))
                .map_or_else(|it| it.to_string(), |_| String::new())
        };
        let outdated = without_policy(&inventory);
        inventory = inventory.replace("name = 'n3'\n", "name = 'n3'\nrevoked = true\n");
        inventory += "[[tenant]]\nname = 'acme'\nprefixes = ['10.0.2.0/24']\n";
        let current = file_of(&inventory);
        fs::copy(desk.path("out/fleet.policy"), desk.path("policy-2")).unwrap();
        let keyless = refusal(&current.replace("policy_keys", "# policy_keys"));
        assert!(
            keyless.contains("the tenants and revocations and networks and `may_announce` of"),
            "{keyless}"
        );
        assert!(refusal(&outdated).contains("the tenants and revocations of"));
        let (third, tunnels) =
            (inventory.find("[[node]]\nname = 'n3'").unwrap(), inventory.find("[[tunnel]]").unwrap());
        inventory.replace_range(third..tunnels, "");
        let rewritten = without_policy(&inventory.replace("[[tunnel]]\na = 'n2'\nb = 'n3'\n", ""));
        assert_eq!([refusal(&current), refusal(&rewritten)], ["", ""]);
        fs::write(desk.path("policy-2"), "damaged").unwrap();
        assert!(refusal(&outdated).contains("unreadable") && refusal(&current).is_empty());
    }
}

#[test]
fn a_replaced_key_never_signs_again() {
    let (desk, first) = (Desk::new(), chain(1));
    desk.policy(&first);
    let ids = fs::read(desk.path("fleet.toml.ids")).unwrap();
    desk.policy(&first.replace("key = 'a'", "key = 'b'\nformer_key = 'a'"));
    let back = first.replace("key = 'a'", "key = 'a'\nformer_key = 'b'");
    assert!(desk.write(&back).err().unwrap().contains("may never sign again"));
    fs::write(desk.path("fleet.toml.ids"), ids).unwrap();
    assert!(desk.write(&first).err().unwrap().contains("may never sign again"));
}

#[test]
fn a_revocation_closes_the_nodes_former_tunnels_and_no_others() {
    let tunnel = |far| format!("[[tunnel]]\na = 'n1'\nb = 'n{far}'\ninterface = 'line{far}'\n");
    let desk = Desk::new();
    desk.policy(&(chain(4) + &tunnel(3) + &tunnel(4)));
    desk.policy(&chain(4));
    let policy = desk.policy(&chain(4).replace("name = 'n4'", "name = 'n4'\nrevoked = true"));
    let closed = Vec::from_iter(policy.nodes.values().map(|it| it.revoked_interfaces.join(" ")));
    assert_eq!(closed, ["line4", "", "wg-n4"]);
}

#[test]
fn a_new_fleet_gets_the_second_format_and_any_other_keeps_its_own_until_it_asks() {
    let asking = |format: u8| chain(2).replace("[policy]", &format!("[policy]\nformat = {format}"));
    let desk = Desk::new();
    for (inventory, format) in
        [(chain(2), Format::Directory), (asking(1), Format::First), (asking(2), Format::Directory)]
    {
        assert_eq!(desk.policy(&inventory).format, format);
        assert_eq!(desk.policy(&chain(3)).format, format);
        fs::remove_file(desk.path("fleet.toml.ids")).unwrap();
        assert_eq!(desk.policy(&chain(3)).format, format);
        fs::remove_dir_all(desk.path("out")).unwrap();
        assert_eq!(desk.policy(&chain(3)).format, format);
    }
    assert!(desk.write(&asking(3)).err().unwrap().contains("later release"));
    let desk = Desk::new();
    desk.write(&chain(2).replace("[policy]\nkey = 'a'\n", "")).unwrap();
    assert_eq!(desk.policy(&chain(2)).format, Format::First);
}

#[test]
fn the_policy_that_the_last_release_stored_verifies_and_stays_in_force() {
    let text = include_str!("released/0c5338a0/policy-1");
    let policy = || Policy::parse(Path::new("policy-1"), text).unwrap();
    let file = "name = 'fra-01'\nid = 1\naddresses = ['10.126.0.1/16']\nstate_dir = 'state'\n\
                policy_keys = ['ed25519:TzSGNwbrH002t1M2Wle1SFqnHDf1WpS9lLmlr0BVQ7c=']";
    let file = Config::parse(Path::new("neap.toml"), file).unwrap();
    let offered = Settings::new(file.clone(), None).with_policy(policy()).unwrap();
    for Settings { in_force: config, .. } in [offered, Settings::new(file, Some(policy()))] {
        let held = config.policy.as_ref().unwrap();
        assert_eq!((held.version, held.revoked_ids.len(), held.revoked_keys.len()), (2, 1, 1));
        assert_eq!(held.text(), text);
        assert_eq!([&config.tenants[0].name, &config.classes[0].name], ["acme", "games"]);
        assert_eq!(config.announce, ["10.1.1.0/24".parse().unwrap()]);
    }
}

#[test]
fn a_policy_takes_a_class_for_vxlans_port_before_or_after_one_for_all_udp() {
    let udp = "[[class]]\nname = 'udp'\nmatch = { protocol = 'udp' }\n";
    let vxlan = "[[class]]\nname = 'vxlan'\nmatch = { protocol = 'udp', ports = 4789 }\n";
    Desk::new().write(&(chain(1) + vxlan + udp)).unwrap();
    assert_eq!(Desk::new().policy(&(chain(1) + udp + vxlan)).classes.len(), 2);
}

fn key(seed: u8) -> PublicKey {
    PrivateKey::new([seed; 32]).public
}

/// A hub, and a node with these lines and this key.
fn pair(lines: &str, seed: u8) -> String {
    format!(
        "config.state_dir = 's'\n[policy]\nkey = 'a'\n[[node]]\nname = 'hub'\npublic_key = '{}'\nendpoint = '192.0.2.1'\n\
         [[node]]\n{lines}\npublic_key = '{}'\n",
        key(1),
        key(seed)
    )
}

#[test]
fn a_revocation_takes_the_keys_that_the_node_had_under_any_id_or_name() {
    let desk = Desk::new();
    for (lines, seed) in
        [("name = 'x'", 2), ("name = 'x'", 3), ("name = 'x'\nid = 7", 4), ("name = 'y'\nid = 8", 4)]
    {
        desk.policy(&pair(lines, seed));
    }
    let stolen = BTreeSet::from([2, 3, 4, 5].map(key));
    assert_eq!(desk.policy(&pair("name = 'y'\nrevoked = true", 5)).revoked_keys, stolen);
    // They outlast its entry in the inventory, and either of the files that tell of them.
    for lost in ["fleet.toml.ids", "out/fleet.policy"] {
        fs::remove_file(desk.path(lost)).unwrap();
        assert_eq!(desk.policy(&pair("name = 'z'", 6)).revoked_keys, stolen);
    }
}

#[test]
fn only_the_node_that_had_a_revoked_key_gets_it_back() {
    for lost in [None, Some("fleet.toml.ids"), Some("out/fleet.policy")] {
        let desk = Desk::new();
        desk.policy(&pair("name = 'x'", 2));
        desk.policy(&pair("name = 'x'\nrevoked = true", 3));
        lost.iter().for_each(|file| fs::remove_file(desk.path(file)).unwrap());
        for (lines, seed) in [("name = 'x'\nid = 9", 3), ("name = 'x'\nid = 9", 2), ("name = 'y'", 3)] {
            let error = desk.write(&pair(lines, seed)).err().unwrap();
            assert!(error.contains("has a key that has been revoked"), "{error}");
        }
        assert_eq!(desk.policy(&pair("name = 'x'", 3)).revoked_keys, [key(2)].into());
    }
}

#[test]
fn a_policy_that_is_taken_up_again_outranks_every_file_of_the_one_that_was_dropped() {
    let desk = Desk::new();
    let dropped = desk.policy(&chain(2).replace("[policy]", "[policy]\nversion = 5000"));
    fs::remove_dir_all(desk.path("out")).unwrap();
    desk.write(&chain(2).replace("[policy]\nkey = 'a'\n", "")).unwrap();
    let policy = desk.policy(&chain(3));
    assert_eq!(desk.policy(&chain(4)).version, policy.version + 1);
    let refusal = Settings::new(desk.config("n1"), Some(policy)).with_policy(dropped).err().unwrap();
    assert!(refusal.contains("is older"), "{refusal}");
}

/// Nodes of every kind, and tunnels with all that one can say of itself.
fn varied() -> String {
    let node = |seed, lines| format!("[[node]]\nname = 'n{seed}'\npublic_key = '{}'\n{lines}\n", key(seed));
    let tunnel = |a, b, lines| format!("[[tunnel]]\na = '{a}'\nb = '{b}'\n{lines}\n");
    [
        "networks = ['10.126.0.0/29', '2001:db8::/64']\nconfig.state_dir = 's'\n[policy]\nkey = 'a'\n".into(),
        "[[site]]\nname = 'one \"1\"'\nmesh = true\n".into(),
        node(1, "site = 'one \"1\"'\nid = 7\nendpoint = 'N1.example.net'\nconfig.listen_port = 7000"),
        node(2, &format!("site = 'one \"1\"'\nendpoint = '[2001:db9::2]:9'\nnext_public_key = '{}'", key(9))),
        node(3, "transit = false\nconfig.addresses = ['10.99.0.1']"),
        "[[node]]\nname = 'plain'\n[[node]]\nname = 'one-with-a-long-name'\n".into(),
        tunnel("n3", "n1", "bandwidth = '1.5 Gbit/s'\na_bind = 'eth0'\nb_bind = '192.0.2.9'"),
        tunnel("n1", "n3", "name = 'b'\na_endpoint = '192.0.2.1'\nb_endpoint = '192.0.2.3'\na_bind = '192.0.2.1'\nb_bind = 'eth1'"),
        tunnel("n2", "plain", ""),
        tunnel("plain", "n2", "name = 'b'"),
        tunnel("plain", "n1", "interface = 'line{id}'"),
        tunnel("plain", "one-with-a-long-name", "interface = 'x{id}'\nname = 'b'"),
    ]
    .concat()
}

#[test]
fn the_directory_gives_each_node_the_tunnels_that_its_file_would_have() {
    let [with, without] = [Desk::new(), Desk::new()];
    without.write(&varied().replace("[policy]\nkey = 'a'\n", "")).unwrap();
    let in_order = |mut config: Config| {
        config.peers.sort_by_key(|it| it.name.clone());
        config.addresses.iter_mut().for_each(|it| *it = it.addr().into());
        (config.id, config.peers, config.site, config.addresses, config.transit, config.filter)
    };
    for node in ["n1", "n2", "n3", "plain", "one-with-a-long-name"] {
        let (policy, plain) = (with.policy(&varied()), in_order(without.config(node)));
        let file = with.config(node);
        let file = Config {
            peers: file.peers.iter().filter(|it| it.interface().is_some()).cloned().collect(),
            ..file
        };
        assert_eq!(in_order(Config::clone(&Settings::new(file.clone(), Some(policy)).in_force)), plain);
        if file.seeds.is_some() {
            let least = format!(
                "name = '{node}'\nprivate_key_file = 'k'\npolicy_keys = ['{}']\nseed = []",
                file.policy_keys[0]
            );
            let least = Config::parse(Path::new("neap.toml"), &least).unwrap();
            let settings = Settings::new(least, Some(with.policy(&varied()))).completed();
            assert_eq!(in_order(Config::clone(&settings.in_force)), plain);
        }
    }
}

#[test]
fn a_file_changes_only_for_its_own_seeds_and_then_names_their_present_keys() {
    let desk = Desk::new();
    let node =
        |n: u8| format!("[[node]]\nname = 'n{n}'\npublic_key = '{}'\nendpoint = '192.0.2.{n}'\n", key(n));
    let hub = |nodes: u8| {
        let spokes = (2..=nodes).map(|n| node(n) + &format!("[[tunnel]]\na = 'n1'\nb = 'n{n}'\n"));
        format!("[policy]\nkey = 'a'\n{}{}", node(1), String::from_iter(spokes))
    };
    let changed = |inventory: &str| {
        Vec::from_iter(desk.write(inventory).unwrap().changes.into_iter().filter_map(|it| it.node))
    };
    let seeds = |node| Vec::from_iter(desk.config(node).seeds.unwrap().iter().map(|it| it.key));
    changed(&hub(2));
    assert_eq!(changed(&hub(5)), ["n3", "n4", "n5"]);
    assert_eq!((seeds("n2"), seeds("n5")), (vec![key(1)], [1, 2, 3].map(key).into()));
    assert_eq!(changed(&hub(5).replace(&key(5).to_string(), &key(55).to_string())), [""; 0]);
    assert_eq!(changed(&hub(5).replace(&key(3).to_string(), &key(33).to_string())), ["n4", "n5"]);
    assert_eq!(seeds("n5"), [1, 2, 33].map(key));
}

#[test]
fn slips_in_seeds_and_tags_are_named() {
    let signer = Desk::new().policy(&chain(1)).signer();
    let good = format!(
        "name = 'a'\nprivate_key_file = 'k'\npolicy_keys = ['{signer}']\n[[seed]]\nendpoint = 'b.example.net'\npublic_key = '{}'\n",
        key(1)
    );
    Config::parse(Path::new("neap.toml"), &good).unwrap();
    for (right, wrong, problem) in [
        ("[[seed]]", "[seed]", "as in [[seed]]"),
        ("b.example.net", "b example", "neap.toml:5: seed.endpoint"),
        ("public_key = '", "public_key = 'x", "is no public key"),
        ("endpoint", "# endpoint", "missing field `endpoint`"),
        ("policy_keys", "# policy_keys", "policy_keys is missing"),
        ("private_key_file", "# private_key_file", "private_key_file is missing"),
        ("[[seed]]", "[[seed]]\nstate_dir = 's'", "goes above every [[table]]"),
    ] {
        let error =
            Config::parse(Path::new("neap.toml"), &good.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
    }
    let tagged = chain(2).replace("name = 'n1'", "name = 'n1'\ntags = ['eu']");
    let error = Desk::new().write(&tagged.replace("[policy]", "[policy]\nformat = 1")).err().unwrap();
    assert!(error.contains("add format = 2"), "{error}");
}

#[test]
fn files_of_format_1_name_their_state_dir_as_the_release_before_needs() {
    let desk = Desk::new();
    let inventory = chain(2).replace("config.state_dir = '/var/lib/neap'\n", "");
    desk.write(&inventory.replace("[policy]", "[policy]\nformat = 1")).unwrap();
    assert!(fs::read_to_string(desk.path("out/n1.toml")).unwrap().contains("state_dir = \"/var/lib/neap\""));
}

#[test]
fn discover_reaches_the_policy_as_people_write_it_and_its_slips_are_named() {
    let with = |lines: &str| Desk::new().write(&format!("{}[discover]\n{lines}", chain(2)));
    for (lines, gain_us, most) in
        [("", 2500, 64), ("least_gain = ' 1.5 ms'\nmost = 0", 1500, 0), ("least_gain = '700us'", 700, 64)]
    {
        let rules = with(lines).unwrap().policy.unwrap().discover.unwrap();
        assert_eq!((rules.least_gain.0, rules.most), (gain_us, most));
    }
    for (lines, problem) in [
        ("least_gain = 2.5", "with its unit"),
        ("least_gain = '2,5'", "with its unit"),
        ("least_gain = '2.5m'", "out of range"),
        ("least_gain = '-3ms'", "out of range"),
        ("most = 5000", "use 0 to 1024"),
        ("gain = '1ms'", "`least_gain`"),
    ] {
        let error = with(lines).err().unwrap();
        assert!(error.contains(problem), "{error}");
    }
    let old = chain(2).replace("[policy]", "[discover]\n[policy]\nformat = 1");
    assert!(Desk::new().write(&old).err().unwrap().contains("add format = 2"));

    let sited = chain(3).replace("name = 'n1'", "name = 'n1'\nsite = 's'");
    let sited = sited.replace("name = 'n2'", "name = 'n2'\nsite = 's'\ndiscover = true");
    let policy = Desk::new().policy(&(sited + "[[site]]\nname = 's'\ndiscover = false"));
    let places = policy.directory.unwrap().places;
    assert_eq!(Vec::from_iter(places.values().map(|it| it.discover)), [Some(false), Some(true), None]);
}

#[test]
fn the_last_releases_fleet_keeps_its_files_and_its_format_until_it_asks() {
    let (desk, released) = (Desk::new(), Path::new("../daemon/tests/released/d18e2f61"));
    fs::create_dir(desk.path("out")).unwrap();
    for file in fs::read_dir(released.join("configs")).unwrap().map(Result::unwrap) {
        fs::write(desk.path("out").join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
    fs::write(desk.path("fleet.toml.ids"), fs::read(released.join("fleet.toml.ids")).unwrap()).unwrap();
    fs::write(desk.path("a"), fs::read(released.join("admin.key")).unwrap()).unwrap();
    let inventory = fs::read_to_string(released.join("fleet.toml")).unwrap().replace("admin.key", "a");
    assert_eq!(desk.write(&inventory).unwrap().counts(), Written { unchanged: 5, ..Written::default() });

    let before = Settings::new(desk.config("fra-01"), Some(desk.policy(&inventory)));
    let after =
        before.with_policy(desk.policy(&inventory.replace("[policy]", "[policy]\nformat = 2"))).unwrap();
    assert_eq!(
        after.in_force.policy.as_ref().map(|it| (it.format, it.version)),
        Some((Format::Directory, 4))
    );
    assert_eq!(after.in_force.changes_from(&before.in_force).unwrap(), ["changed ranges"]);
}

#[test]
fn only_the_second_format_carries_ranges_and_targets_and_the_first_leaves_them_to_the_files() {
    for (format, in_file) in [(1, 1), (2, 0)] {
        let head = "ranges = ['10.0.0.0/8']\nexit_check = ['192.0.2.53']\n";
        let desk = Desk::new();
        let policy = desk.policy(
            &(head.to_owned() + &chain(2).replace("[policy]", &format!("[policy]\nformat = {format}"))),
        );
        let file = desk.config("n1");
        assert_eq!([file.ranges.len(), file.exit_check.len()], [in_file; 2]);
        let joined = Settings::new(file, Some(policy)).in_force;
        assert_eq!([joined.ranges.len(), joined.exit_check.len()], [1; 2]);
    }
}

#[test]
fn a_new_node_is_sealed_by_its_file_until_the_policy_says_what_the_ranges_are() {
    let desk = Desk::new();
    let ranges = |config: &Config| Vec::from_iter(config.sealed_ranges().iter().map(ToString::to_string));
    let tunnel = "[[tunnel]]\na = 'hub'\nb = 'x'\n";
    let inventory = |network| pair(&format!("name = 'x'\nconfig.announce = ['{network}']"), 2) + tunnel;
    desk.policy(&inventory("10.44.0.0/24"));
    let old = desk.config("hub");
    let plan = desk.write(&inventory("10.45.0.0/24")).unwrap();
    assert_eq!(ranges(&Settings::new(old.clone(), None).in_force), ["10.44.0.0/24"]);
    assert_eq!(ranges(&Settings::new(desk.config("hub"), None).in_force), ["10.45.0.0/24"]);
    assert_eq!(ranges(&Settings::new(old, plan.policy).in_force), ["10.45.0.0/24"]);
}

#[test]
fn every_file_has_the_ranges_but_leaves_its_node_its_own_networks() {
    let seeded = |head: &str| {
        let desk = Desk::new();
        desk.write(
            &(head.to_owned()
                + &keyed_pair("").replace("name = 'n1'", "name = 'n1'\nconfig.announce = ['10.44.0.0/17']")),
        )
        .unwrap();
        let pieces = |node| Vec::from_iter(desk.config(node).sealed_ranges().iter().map(ToString::to_string));
        ["n1", "n2"]
            .map(|node| pieces(node).into_iter().filter(|it| it.starts_with("10.44")).collect::<String>())
    };
    assert_eq!(seeded(""), ["", "10.44.0.0/17"]);
    assert_eq!(seeded("ranges = ['10.44.0.0/16']\n"), ["10.44.128.0/17", "10.44.0.0/16"]);
}

/// Two nodes with keys, and these lines under `[policy]`.
fn keyed_pair(policy: &str) -> String {
    let node = |id: u8| {
        let key = PrivateKey::new([id; 32]).public;
        format!("[[node]]\nname = 'n{id}'\npublic_key = '{key}'\nendpoint = '192.0.2.{id}'\n")
    };
    let tunnel = "[[tunnel]]\na = 'n1'\nb = 'n2'\n";
    format!("networks = ['10.126.0.0/16']\n[policy]\nkey = 'a'\n{policy}\n{}{}{tunnel}", node(1), node(2))
}

#[test]
fn sealing_goes_into_the_policy_and_the_files_and_ends_only_by_the_operators_word() {
    let desk = Desk::new();
    let seals = |lines| [desk.policy(&keyed_pair(lines)).sealed, desk.config("n1").sealed];
    assert_eq!([seals("sealed = true"), seals("")], [[true; 2]; 2]);
    fs::remove_dir_all(desk.path("out")).unwrap();
    assert_eq!(seals(""), [true; 2]);
    fs::remove_file(desk.path("fleet.toml.ids")).unwrap();
    assert_eq!(seals(""), [true; 2]);
    let (file, sealed) = (desk.config("n1"), desk.policy(&keyed_pair("")));
    assert_eq!([seals("sealed = false"), seals("")], [[false; 2]; 2]);
    let plain = desk.policy(&keyed_pair(""));
    assert!(Settings::new(file, Some(plain)).in_force.sealed);
    assert!(Settings::new(desk.config("n1"), Some(sealed)).in_force.sealed);
}

#[test]
fn a_new_fleet_seals_if_it_can_and_one_that_exists_only_when_it_is_told_to() {
    let (pair, first) = (keyed_pair(""), keyed_pair("format = 1"));
    assert!(Desk::new().policy(&pair).sealed);
    assert!(!Desk::new().policy(&format!("{pair}[[node]]\nname = 'n3'\n")).sealed);
    for before in [first, pair.replace("[policy]\nkey = 'a'", "")] {
        let desk = Desk::new();
        desk.write(&before).unwrap();
        assert!(!desk.policy(&keyed_pair("format = 2")).sealed);
    }
}

#[test]
fn an_inventory_or_a_file_that_could_not_seal_is_refused_with_the_remedy() {
    let sealed = keyed_pair("sealed = true");
    for (inventory, words) in [
        (keyed_pair("sealed = true\nformat = 1"), "set format = 2 or sealed = false"),
        (format!("{sealed}[[node]]\nname = 'n3'\n"), "`n3` has no `public_key`"),
        (format!("config.sealed = false\n{sealed}"), "write it under [policy]"),
    ] {
        let error = Desk::new().write(&inventory).err().unwrap();
        assert!(error.contains(words), "{error}");
    }
    let error = Config::parse("neap.toml".as_ref(), "name = 'a'\nid = 1\nsealed = true").unwrap_err();
    assert!(error.to_string().contains("sealed needs `private_key_file`"), "{error}");
}

#[test]
fn in_a_directory_two_nodes_with_keys_may_be_joined_by_an_interface() {
    let (pair, uncallable) = (keyed_pair(""), keyed_pair("").replace("endpoint", "# endpoint"));
    for (inventory, interface) in [
        (format!("{pair}interface = 'gre1'"), Some("gre1")),
        (format!("interface = 'wg{{id}}'\n{uncallable}"), Some("wg2")),
        (format!("interface = 'wg{{id}}'\n{pair}"), None),
    ] {
        let desk = Desk::new();
        let policy = desk.policy(&inventory);
        let in_force = Settings::new(desk.config("n1"), Some(policy)).in_force;
        assert_eq!(
            Vec::from_iter(in_force.peers.iter().map(|it| it.interface().map(String::as_str))),
            [interface]
        );
    }
    assert!(Desk::new().write(&uncallable).err().unwrap().contains("cannot call each other"));
}

#[test]
fn a_daemon_that_starts_sealed_has_a_lower_mtu_if_any_node_has_interfaces_and_keeps_it_while_it_runs() {
    let desk = Desk::new();
    let mtu = |line: &str, has_interfaces: bool| {
        let body = format!(
            "version = 1\nsealed = true\n[may_announce]\n[nodes]\n1.name = 'a'\n\
             2 = {{ name = 'b', has_interfaces = {has_interfaces} }}\n[directory]\n1 = {{}}\n2 = {{}}\n\n"
        );
        let key = SigningKey::load(&desk.path("a")).unwrap();
        let policy = Policy::parse("policy".as_ref(), &seal(Format::Directory, &body, &[], &key)).unwrap();
        let text = format!(
            "name = 'a'\nid = 1\naddresses = ['10.9.0.1']\nstate_dir = 'state'\npolicy_keys = ['{}']\n{line}",
            key.signer()
        );
        let file = Config::parse("neap.toml".as_ref(), &text).unwrap();
        let told = Settings::new(file.clone(), None).with_policy(policy).unwrap();
        let (running, started) = (told.in_force.mtu, told.completed());
        [running, started.in_force.mtu, started.with_file(file).in_force.mtu]
    };
    assert_eq!(mtu("", false), [1350; 3]);
    assert_eq!(mtu("", true), [1350, 1320, 1320]);
    assert_eq!(mtu("mtu = 1350", true), [1350; 3]);
}

#[test]
fn a_policy_that_is_copied_back_after_a_fresh_start_renumbers_no_node() {
    let desk = Desk::new();
    let nodes = |names: &[&str]| {
        let nodes = String::from_iter(names.iter().map(|name| format!("[[node]]\nname = '{name}'\n")));
        let tunnel = "[[tunnel]]\na = 'a'\nb = 'c'\ninterface = 'wg0'";
        format!("networks = ['10.126.0.0/16']\n[policy]\nkey = 'a'\n{nodes}{tunnel}")
    };
    desk.write(&nodes(&["a", "c"]).replace("name = 'c'", "name = 'c'\nid = 3")).unwrap();
    let in_force = fs::read(desk.path("out/fleet.policy")).unwrap();
    let start_afresh = || {
        fs::remove_file(desk.path("fleet.toml.ids")).unwrap();
        fs::remove_dir_all(desk.path("out")).unwrap();
        fs::create_dir(desk.path("out")).unwrap();
    };
    start_afresh();
    desk.write(&nodes(&["a", "c"])).unwrap();
    fs::write(desk.path("out/fleet.policy"), &in_force).unwrap();
    let error = desk.write(&nodes(&["a", "c"])).err().unwrap();
    assert!(error.contains("the id 3") && error.contains("out of date"), "{error}");
    start_afresh();
    fs::write(desk.path("out/fleet.policy"), &in_force).unwrap();
    desk.write(&nodes(&["a", "c"])).unwrap();
    assert_eq!(desk.config("c").id.0, 3);
}

#[test]
fn going_back_to_the_first_format_names_the_keys_that_stand_in_the_way_of_interfaces() {
    let uncallable = keyed_pair("format = 1").replace("endpoint =", "# endpoint =");
    for inventory in
        [format!("interface = 'wg{{id}}'\n{uncallable}"), format!("{uncallable}interface = 'wg0'\n")]
    {
        let error = Desk::new().write(&inventory).err().unwrap();
        assert!(
            error.contains("`public_key` beside an interface takes a policy of the second format"),
            "{error}"
        );
        Desk::new().write(&inventory.replace("public_key =", "# public_key =")).unwrap();
    }
}
