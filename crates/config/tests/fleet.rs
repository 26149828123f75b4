//! Inventories, and the configurations that come of them.

use std::path::PathBuf;
use std::{fs, io};

use neap_config::Config;
use neap_config::fleet::{self, Written};

fn example() -> &'static str {
    let manual = include_str!("../../../docs/guide/fleet.md");
    manual.split("```toml\n").nth(1).and_then(|rest| rest.split("```").next()).unwrap()
}

struct Desk(tempfile::TempDir);

impl Desk {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, inventory: &str) -> Result<Written, String> {
        self.write_with_warnings(inventory, &mut Vec::new())
    }

    fn write_with_warnings(&self, inventory: &str, warnings: &mut Vec<String>) -> Result<Written, String> {
        fs::write(self.path("fleet.toml"), inventory).unwrap();
        fleet::plan(&self.path("fleet.toml"), &self.path("out"), warnings)
            .and_then(|plan| plan.carry_out().map(|()| plan.counts()))
            .map_err(|error| format!("{error:#}"))
    }

    fn config(&self, node: &str) -> Config {
        let file = self.path(&format!("out/{node}.toml"));
        Config::parse(&file, &fs::read_to_string(&file).unwrap()).unwrap()
    }
}

#[test]
fn the_manuals_inventory_gives_each_node_its_addresses_settings_and_peers() {
    let desk = Desk::new();
    assert_eq!(desk.write(example()), Ok(Written { new: 3, ..Written::default() }));
    let expected = r#"# Written by `neap fleet`. Edit the inventory, not this file.
ranges = ["10.126.0.0/16", "192.168.7.0/24", "fd00:7e::/64"]
name = "fra-01"
id = 1
addresses = ["fd00:7e::1/64", "10.126.0.1/16"]
announce = ["192.168.7.0/24"]
site = "fra"
state_dir = "/var/lib/neap"

[[peer]]
interface = "wg-fra-02"

[[peer]]
bandwidth = "1 Gbit/s"
interface = "wg-lon-01"

[may_announce]
by_id = ["fd00:7e::/64", "10.126.0.0/16"]
1 = ["192.168.7.0/24"]
"#;
    assert_eq!(fs::read_to_string(desk.path("out/fra-01.toml")).unwrap(), expected);
    assert_eq!(desk.config("lon-01").filter.protect.len(), 1);
    assert_eq!(desk.config("fra-02").peers.len(), 1);

    let windows = format!(
        "\u{feff}{}",
        example().replace("fd00:7e", "FD00:7E").replace("a = \"fra", "a = \"FRA").replace('\n', "\r\n")
    );
    assert_eq!(desk.write(&windows), Ok(Written { unchanged: 3, ..Written::default() }));
}

#[test]
fn ids_outlast_growth_shuffling_and_removal() {
    let desk = Desk::new();
    let nodes =
        |names: &str| names.chars().map(|name| format!("[[node]]\nname = '{name}'\n")).collect::<String>();
    let ids = |names: &str| names.chars().map(|name| desk.config(&name.to_string()).id.0).collect::<Vec<_>>();
    desk.write(&nodes("abc")).unwrap();
    assert_eq!(desk.write(&nodes("dba")), Ok(Written { new: 1, changed: 0, unchanged: 2, removed: 1 }));
    assert_eq!(ids("abd"), [1, 2, 4]);
    desk.write(&(nodes("ecdbz") + "id = 1")).unwrap();
    assert_eq!(ids("bcdez"), [2, 3, 4, 5, 1]);
    assert!(desk.write(&nodes("za")).unwrap_err().contains("`a` has the id 1, and so has z"));

    fs::remove_file(desk.path("fleet.toml.ids")).unwrap();
    assert!(desk.write(&nodes("ecdbz")).unwrap_err().contains("fleet.toml.ids is missing"));
    fs::write(desk.path("fleet.toml.ids"), "format = 1\n\n[ids]\nb = 700\n").unwrap();
    assert!(desk.write(&nodes("b")).unwrap_err().contains("b.toml has the id 2"));
    fs::remove_file(desk.path("out/b.toml")).unwrap();
    desk.write(&nodes("b")).unwrap();
    assert_eq!(ids("b"), [700]);
}

#[test]
fn a_file_that_someone_else_wrote_is_left_alone() {
    let desk = Desk::new();
    fs::create_dir(desk.path("out")).unwrap();
    fs::write(desk.path("out/notes.toml"), "mine").unwrap();
    desk.write(example()).unwrap();
    assert!(desk.write(&example().replace("fra-02", "notes")).unwrap_err().contains("not written by"));
    assert_eq!(fs::read_to_string(desk.path("out/notes.toml")).unwrap(), "mine");
    assert_eq!(desk.config("fra-02").id.0, 2);
}

/// An inventory of nodes without tunnels. A name may be followed by `=ID`.
fn nodes(names: &[&str]) -> String {
    let node = |name: &&str| match name.split_once('=') {
        Some((name, id)) => format!("[[node]]\nname = '{name}'\nid = {id}\n"),
        None => format!("[[node]]\nname = '{name}'\n"),
    };
    names.iter().map(node).collect()
}

#[test]
fn drafts_and_edited_copies_beside_the_configurations_are_left_alone() {
    let desk = Desk::new();
    desk.write(&nodes(&["a", "b", "gone"])).unwrap();
    desk.write(&nodes(&["a", "b"])).unwrap();
    let of_b = fs::read_to_string(desk.path("out/b.toml")).unwrap();
    let copy = |name: &str, id: u16| {
        of_b.replace("name = \"b\"", &format!("name = \"{name}\"")).replace("id = 2", &format!("id = {id}"))
    };
    let mine = [
        ("out/a.toml.new", "notes".into()),
        ("fleet.toml.ids.new", "notes".into()),
        ("out/b-backup.toml", of_b.clone()),
        ("out/laptop.toml", copy("laptop", 900)),
        ("out/gone.toml", copy("gone", 901)),
    ];
    mine.iter().for_each(|(file, text)| fs::write(desk.path(file), text).unwrap());
    let inventory = |names| format!("networks = ['10.126.0.0/16']\n{}", nodes(names));
    assert_eq!(
        desk.write(&inventory(&["a", "b", "c"])),
        Ok(Written { new: 1, changed: 2, ..Written::default() })
    );
    for laptop in [&["a", "b", "laptop"], &["a", "b", "laptop=900"]] {
        assert!(desk.write(&inventory(laptop)).unwrap_err().contains("laptop.toml"));
    }
    for (file, text) in mine {
        assert_eq!(fs::read_to_string(desk.path(file)).ok(), Some(text), "{file}");
    }
}

#[test]
fn a_slip_in_a_generated_file_does_not_make_it_anothers() {
    let slips: [(&str, &[u8]); 4] =
        [("", b"site = fra\n"), ("", b"addresses = [\n"), ("", b"# K\xf6ln\n"), ("\u{feff}", b"")];
    for (before, after) in slips {
        let desk = Desk::new();
        desk.write(&nodes(&["a", "gone"])).unwrap();
        for file in ["out/a.toml", "out/gone.toml"].map(|it| desk.path(it)) {
            let text = fs::read_to_string(&file).unwrap();
            let (head, rest) = text.split_at(text.find("addresses").unwrap());
            fs::write(file, [before.as_bytes(), head.as_bytes(), after, rest.as_bytes()].concat()).unwrap();
        }
        let expected = Written { changed: 1, removed: 1, ..Written::default() };
        assert_eq!(desk.write(&nodes(&["a"])), Ok(expected), "{before:?} {after:?}");
    }

    // Without its name or its id, nothing shows whose it is.
    for (right, wrong) in [("id = 1", "id = 1x"), ("id = 1", "id = 1\nid = 7"), ("\"a\"", "a")] {
        let desk = Desk::new();
        desk.write(&nodes(&["a"])).unwrap();
        let text = fs::read_to_string(desk.path("out/a.toml")).unwrap().replacen(right, wrong, 1);
        fs::write(desk.path("out/a.toml"), &text).unwrap();
        assert!(desk.write(&nodes(&["a"])).unwrap_err().contains("has been changed"), "{wrong}");
        assert_eq!(fs::read_to_string(desk.path("out/a.toml")).unwrap(), text);
    }
}

#[test]
fn the_id_that_a_renumbered_node_had_goes_to_no_other() {
    let desk = Desk::new();
    for names in [&["a", "db", "c"][..], &["a", "db=20", "c"], &["a", "db=21", "c", "new"]] {
        desk.write(&nodes(names)).unwrap();
    }
    assert_eq!(["db", "new"].map(|name| desk.config(name).id.0), [21, 4]);
}

#[test]
fn an_ids_file_that_is_out_of_date_renumbers_no_node_and_gives_no_id_twice() {
    let desk = Desk::new();
    desk.write(&nodes(&["a", "b"])).unwrap();
    let stale = fs::read(desk.path("fleet.toml.ids")).unwrap();
    let restore = || fs::write(desk.path("fleet.toml.ids"), &stale).unwrap();
    desk.write(&nodes(&["a", "b=20", "c"])).unwrap();
    for names in [&["a", "b=20", "new", "c"][..], &["a", "b", "c"]] {
        restore();
        assert!(desk.write(&nodes(names)).unwrap_err().contains("out of date"), "{names:?}");
        assert_eq!(["b", "c"].map(|name| desk.config(name).id.0), [20, 3]);
    }
    desk.write(&nodes(&["a", "b=20", "new"])).unwrap();
    assert_eq!(desk.config("new").id.0, 4);
}

#[test]
fn an_ids_file_from_before_a_renumbering_was_taken_back_renumbers_no_node() {
    let desk = Desk::new();
    desk.write(&nodes(&["a", "b"])).unwrap();
    desk.write(&nodes(&["a", "b=3"])).unwrap();
    let stale = fs::read(desk.path("fleet.toml.ids")).unwrap();
    desk.write(&nodes(&["a", "b=2"])).unwrap();
    fs::write(desk.path("fleet.toml.ids"), stale).unwrap();
    assert!(desk.write(&nodes(&["a", "b"])).unwrap_err().contains("out of date"));
    assert_eq!(desk.config("b").id.0, 2);
}

#[test]
fn an_ids_file_that_is_a_link_stays_one() {
    let desk = Desk::new();
    desk.write(&nodes(&["a"])).unwrap();
    fs::rename(desk.path("fleet.toml.ids"), desk.path("shared.ids")).unwrap();
    std::os::unix::fs::symlink("shared.ids", desk.path("fleet.toml.ids")).unwrap();
    desk.write(&nodes(&["a", "newcomer"])).unwrap();
    assert!(fs::read_to_string(desk.path("shared.ids")).unwrap().contains("newcomer"));
}

#[test]
fn the_id_of_a_node_that_left_while_the_ids_file_was_lost_goes_to_no_other() {
    let desk = Desk::new();
    desk.write(&nodes(&["a", "b"])).unwrap();
    fs::remove_file(desk.path("fleet.toml.ids")).unwrap();
    desk.write(&nodes(&["b"])).unwrap();
    fs::remove_file(desk.path("out/a.toml")).unwrap();
    desk.write(&nodes(&["b", "new"])).unwrap();
    assert_eq!(desk.config("new").id.0, 3);
}

#[test]
fn a_bad_inventory_is_refused_by_name_and_writes_nothing() {
    let cases = [
        ("mesh =", "meshed =", "fleet.toml:8: `meshed = true`: unknown field"),
        ("\"fra-02\"", "\"FRA-01\"", "node.name: `FRA-01` is there twice"),
        ("\"fra-02\"", "\"../x\"", "`../x` cannot name a file"),
        ("\"fra-02\"", "\"frankfurt-am-main\"", "set interface = \"wg{id}\""),
        ("site = \"lon\"", "site = \"ams\"", "node.site: `ams` is no site"),
        ("b = \"lon-01\"", "b = \"lon-1\"", "fleet.toml:29: tunnel.b: `lon-1` is no node"),
        ("b = \"lon-01\"", "b = \"fra-01\"", "is at both ends"),
        (
            "[[tunnel]]",
            "[[tunnel]]\nb = 'fra-01'\na = 'lon-01'\n[[tunnel]]",
            "already has a tunnel to fra-01",
        ),
        ("1 Gbit/s", "fast", "tunnel.bandwidth: `\"fast\"` is no bit rate"),
        ("0.0/16", "0.0/31", "`fra-02` has the id 2, which is past the end of 10.126.0.0/31"),
        ("7.0/24", "7.1/24", "`fra-01` would get a bad configuration: announce: `192.168.7.1/24`"),
        ("192.168.7.0/24", "10.126.0.3", "fleet.toml:15: fra-01 announces 10.126.0.3/32, which is refused"),
        ("state_dir", "id", "has `id` in a config table"),
    ];
    for (good, bad, expected) in cases {
        let desk = Desk::new();
        let error = desk.write(&example().replace(good, bad)).unwrap_err();
        assert!(error.contains(expected), "{error}");
        assert_eq!(fs::read_dir(desk.path("")).unwrap().count(), 1);
    }
}

#[test]
fn nodes_with_keys_become_encrypted_peers() {
    let desk = Desk::new();
    let [fra, lon] =
        ["fra", "lon"].map(|name| neap_config::keys::keygen(&desk.path(name).join("private.key")).unwrap());
    let keyed = |fra: &str, lon: &str| {
        let add = |text: &str, line: &str, more: &str| text.replace(line, &format!("{line}\n{more}"));
        desk.write(&add(&add(example(), "name = \"fra-01\"", fra), "name = \"lon-01\"", lon))
    };
    let (fra, lon) = (format!("public_key = '{fra}'"), format!("public_key = '{lon}'"));
    let called = format!("{fra}\nendpoint = '192.0.2.1'");
    assert!(keyed(&fra, &lon).unwrap_err().contains("`fra-01` and lon-01 cannot call each other"));
    assert!(keyed(&called, &fra).unwrap_err().contains("`lon-01` has another node's `public_key`"));
    assert!(keyed(&called, "endpoint = '192.0.2.2'").unwrap_err().contains("add the node's `public_key`"));
    assert!(keyed(&called, "public_key = 'abc'").unwrap_err().contains("public_key: `abc` is no public key"));

    let next = neap_config::keys::keygen(&desk.path("next.key")).unwrap();
    let rotating = |next: &str| format!("{lon}\nnext_{next}");
    assert!(
        keyed(&called, &rotating(&fra)).unwrap_err().contains("`lon-01` has another node's `public_key`")
    );
    assert!(keyed(&called, &format!("next_{lon}")).unwrap_err().contains("follows no key"));
    keyed(&called, &rotating(&format!("public_key = '{next}'"))).unwrap();
    assert_eq!(desk.config("fra-01").peers[1].kind.keys()[1..], [next]);

    keyed(&called, &lon).unwrap();
    let names = |node| desk.config(node).peers.into_iter().map(|peer| peer.name).collect::<Vec<_>>();
    assert_eq!(names("fra-01"), ["wg-fra-02", "lon-01"]);
    let text = fs::read_to_string(desk.path("out/lon-01.toml")).unwrap();
    assert!(text.contains("endpoint = \"192.0.2.1\"") && text.contains(&fra.replace('\'', "\"")), "{text}");
}

#[test]
fn a_public_or_full_network_works_and_slips_are_pointed_out() {
    let (desk, mut warnings) = (Desk::new(), Vec::new());
    desk.write_with_warnings(&example().replace("10.126.0.0/16", "203.1.0.0/30"), &mut warnings).unwrap();
    assert_eq!(warnings, [""; 0]);
    let (first, last) = (desk.config("fra-01"), desk.config("lon-01"));
    assert_eq!(last.addresses[1].to_string(), "203.1.0.3/32");
    assert!(first.record().prefixes.into_iter().all(|prefix| last.filter.check(prefix).is_ok()));

    let lonely = format!("{}[[node]]\nname = 'x'\nconfig.announce = ['8.1.2.0/24']", example());
    desk.write_with_warnings(&lonely, &mut warnings).unwrap();
    assert!(
        warnings[0] == "x has no tunnel" && warnings[1].contains("refuse its 8.1.2.0/24"),
        "{warnings:?}"
    );
}

#[test]
fn the_inventory_says_who_may_announce_what_and_duplicates_are_named() {
    let (desk, mut warnings) = (Desk::new(), Vec::new());
    let nodes = "[[node]]\nname = 'standby'\nconfig.announce = ['192.168.7.0/24', '10.0.0.0/8']
        [[node]]\nname = 'open'\nconfig.announce_table = 100
        [[node]]\nname = 'bound'\nconfig.announce_table = 100\nmay_announce = ['172.16.0.0/16']";
    desk.write_with_warnings(&format!("{}{nodes}", example()), &mut warnings).unwrap();
    assert_eq!(
        warnings[1..],
        [
            "standby announces 10.0.0.0/8, which lies around 10.126.0.1/32 of fra-01",
            "fra-01 and standby both announce 192.168.7.0/24; each sender uses the nearest"
        ]
    );
    let filter = desk.config("lon-01").filter;
    let allowed = |prefix: &str| -> Vec<_> {
        (1..=7)
            .filter(|&id| filter.check_from(neap_core::NodeId(id), prefix.parse().unwrap()).is_ok())
            .collect()
    };
    assert_eq!(allowed("192.168.7.0/24"), [1, 4, 5]);
    assert_eq!(allowed("172.16.3.0/24"), [5, 6]);
    assert_eq!(allowed("fd00:7e::7/128"), [5, 7]);
}

#[test]
fn an_exit_node_may_announce_its_default_routes_and_nothing_else_inside_them() {
    let desk = Desk::new();
    let exit = "[[node]]\nname = 'exit'\nconfig.announce = ['0.0.0.0/0', '2000::/3', '10.70.0.0/16']";
    desk.write_with_warnings(&format!("{}{exit}", example()), &mut Vec::new()).unwrap();
    let (origins, exit) = (desk.config("lon-01").filter.origins.unwrap(), desk.config("exit").id);
    let allows = |prefix: &str| origins.allow(exit, prefix.parse().unwrap());
    assert_eq!(["0.0.0.0/0", "2000::/3", "10.70.1.0/24"].map(allows), [true; 3]);
    assert_eq!(
        ["192.168.7.0/25", "10.126.0.1/32", "0.0.0.0/1", "2001:db8::/32", "::/0"].map(allows),
        [false; 5]
    );
}

#[test]
fn the_files_of_every_release_open_whole() {
    let releases: [(_, &[&str]); 4] = [
        ("1788d2f", &["changed site", "changed may_announce", "changed ranges"]),
        ("723cb1e", &["changed ranges"]),
        ("0d14617", &["changed ranges"]),
        ("6485eab", &["changed ranges"]),
    ];
    for (release, gains) in releases {
        let (desk, released) = (Desk::new(), PathBuf::from("../daemon/tests/released").join(release));
        let read = |name: &str| fs::read_to_string(released.join(name)).unwrap();
        fs::create_dir(desk.path("out")).unwrap();
        fs::write(desk.path("fleet.toml.ids"), read("fleet.toml.ids")).unwrap();
        let copy = |file: io::Result<fs::DirEntry>| {
            let file = file.unwrap();
            fs::write(desk.path("out").join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
            desk.config(file.path().file_stem().unwrap().to_str().unwrap())
        };
        let before: Vec<_> = fs::read_dir(released.join("configs")).unwrap().map(copy).collect();
        let written = desk.write(&read("fleet.toml")).unwrap();
        assert_eq!((written.new, written.removed), (0, 0), "{release}");
        assert_eq!(fs::read_to_string(desk.path("fleet.toml.ids")).unwrap(), read("fleet.toml.ids"));
        for old in &before {
            let new = desk.config(&old.name);
            assert_eq!(new.changes_from(old).unwrap(), gains, "{release}");
            let accepts = |other: &Config| {
                // The later samples have an exit that no node accepts.
                let mut prefixes = other.record().prefixes.into_iter().filter(|it| it.prefix_len() > 0);
                prefixes.all(|it| new.filter.check_from(other.id, it).is_ok())
            };
            assert!(before.iter().all(accepts));
        }
    }
}

#[test]
fn a_node_overrides_its_site_on_transit_and_drains() {
    let desk = Desk::new();
    let site = example().replace("mesh = true", "mesh = true\ntransit = false\ndrained = true");
    desk.write(&site.replace("name = \"fra-02\"", "name = \"fra-02\"\ntransit = true")).unwrap();
    let flags =
        ["fra-01", "fra-02", "lon-01"].map(|node| desk.config(node)).map(|it| (it.transit, it.drained));
    assert_eq!(flags, [(false, true), (true, true), (true, false)]);
}

#[test]
fn named_tunnels_lie_beside_the_nameless_one() {
    let desk = Desk::new();
    let tunnel = |b, rest| format!("\n[[tunnel]]\na = 'fra-01'\nb = '{b}'\nname = 'x'\n{rest}\n");
    let inventory = example().to_owned() + &tunnel("fra-02", "") + &tunnel("lon-01", "interface = 'sea{id}'");
    desk.write(&inventory).unwrap();
    let peers = |node| desk.config(node).peers.into_iter().map(|peer| peer.name).collect::<Vec<_>>();
    assert_eq!(peers("fra-01"), ["wg-fra-02", "wg-fra-02-x", "wg-lon-01", "sea3"]);
    assert_eq!(peers("lon-01"), ["wg-fra-01", "sea1"]);
    for (more, error) in [
        (inventory.clone() + &tunnel("fra-02", ""), "a `name` of its own"),
        (example().to_owned() + &tunnel("fra-02", "a_bind = 'eth1'"), "is for an encrypted tunnel"),
        (example().to_owned() + &tunnel("fra-02", "interface = 'wg-{name}'"), "is already a peer"),
    ] {
        let refusal = desk.write(&more).unwrap_err();
        assert!(refusal.contains(error), "{refusal}");
    }
}

/// The nodes a, b and c in a mesh. The first two have these lines, and the third only calls.
fn keyed_mesh(desk: &Desk, lines: [&str; 2]) -> String {
    let mut text = "networks = ['10.126.0.0/16']\n[[site]]\nname = 's'\nmesh = true\n".to_owned();
    for (name, lines) in ["a", "b", "c"].into_iter().zip([lines[0], lines[1], ""]) {
        let key = neap_config::keys::keygen(&desk.path(name)).unwrap();
        text += &format!("[[node]]\nname = '{name}'\nsite = 's'\npublic_key = '{key}'\n{lines}\n");
    }
    text
}

#[test]
fn an_endpoint_without_a_port_has_its_nodes_listen_port() {
    let (desk, mut warnings) = (Desk::new(), Vec::new());
    let lines = ["endpoint = '2001:db8::1'", "endpoint = 'b.example'\nconfig.listen_port = 500"];
    let inventory = format!("config.listen_port = 443\n{}", keyed_mesh(&desk, lines));
    desk.write_with_warnings(&inventory, &mut warnings).unwrap();
    assert_eq!(warnings, [""; 0]);
    let text = fs::read_to_string(desk.path("out/c.toml")).unwrap();
    assert!(text.contains("\"[2001:db8::1]:443\"") && text.contains("\"b.example:500\""), "{text}");
}

#[test]
fn an_endpoint_that_cannot_work_is_refused_and_a_doubtful_one_is_pointed_out() {
    let desk = Desk::new();
    let said = |second: &str| {
        let mut warnings = Vec::new();
        let inventory = keyed_mesh(&desk, ["endpoint = '192.0.2.1'", second]);
        desk.write_with_warnings(&inventory, &mut warnings).map(|_| warnings.join("\n"))
    };
    assert_eq!(said("endpoint = '192.0.2.1:99'\nconfig.listen_port = 99"), Ok(String::new()));
    assert!(
        said("endpoint = '192.0.2.1:6328'").unwrap_err().contains("b is called at 192.0.2.1, and so is a")
    );
    assert!(said("endpoint = '10.126.0.2'").unwrap_err().contains("which is in `networks`"));
    assert!(said("endpoint = '192.0.2.2:99'").unwrap().contains("but listens on 6328"));
    assert!(
        said("endpoint = '10.0.0.2'\nconfig.addresses = ['10.0.0.2']")
            .unwrap()
            .contains("b's in the overlay")
    );
}

#[test]
fn nodes_that_no_relays_join_to_the_rest_are_pointed_out() {
    let said = |inventory: &str| {
        let mut warnings = Vec::new();
        Desk::new().write_with_warnings(inventory, &mut warnings).unwrap();
        warnings.join("\n")
    };
    let nodes = "[[node]]\nname = 'x1'\nsite = 'x'\n[[node]]\nname = 'x2'\nsite = 'x'\n";
    let island = format!("{}[[site]]\nname = 'x'\nmesh = true\n{nodes}", example());
    assert!(said(&island).starts_with("x1 and 1 more have no path to fra-01;"), "{}", said(&island));
    let joined = format!("{island}[[tunnel]]\na = 'x1'\nb = 'fra-02'\n");
    assert_eq!(said(&joined), "");
    assert!(
        said(&joined.replace("name = 'x1'", "name = 'x1'\ntransit = false")).starts_with("x2 has no path")
    );
}

#[test]
fn a_file_whose_keys_a_formatter_has_quoted_is_still_ours() {
    let desk = Desk::new();
    desk.write(example()).unwrap();
    let file = desk.path("out/fra-01.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("\nname =", "\n\"name\" =")).unwrap();
    assert_eq!(desk.write(example()), Ok(Written { changed: 1, unchanged: 2, ..Written::default() }));
}

#[test]
fn every_node_gets_the_inventorys_classes_after_its_own() {
    let desk = Desk::new();
    let inventory = "[[class]]\nname = 'a \"b\"'\npriority = 'high'\n[[class.match]]\nports = [80, '90-99']\n\
                     [[node]]\nname = 'a'\n\
                     [[node]]\nname = 'b'\nconfig.class = [{ name = 'own', match = [{ ports = 80 }] }]\n";
    desk.write(inventory).unwrap();
    let [a, b] = ["a", "b"].map(|node| desk.config(node).classes);
    assert_eq!((a[0].name.as_str(), &a[0].matches[0].ports), ("a \"b\"", &Some(vec![80..=80, 90..=99])));
    assert_eq!((b[0].name.as_str(), &b[1..]), ("own", &a[..]));
    let error = desk.write(&inventory.replace("90-99", "99-90")).unwrap_err();
    assert!(error.contains("fleet.toml:5: ") && error.contains("is backwards"), "{error}");
    assert_eq!(desk.config("a").classes, a);
}

#[test]
fn all_nodes_get_the_same_tenants_and_overlapping_ones_change_nothing() {
    let desk = Desk::new();
    let inventory = "[[tenant]]\nname = 'x'\nprefixes = ['10.1.0.0/16']\nweight = 2\n\
                     [[tenant]]\nname = 'y'\nprefixes = ['10.2.0.0/16']\n\
                     [[node]]\nname = 'a'\n\
                     [[node]]\nname = 'b'\nconfig.class = [{ name = 'own', match = [{ tenant = 'y' }] }]\n";
    desk.write(inventory).unwrap();
    let [a, b] = ["a", "b"].map(|node| desk.config(node).tenants);
    assert_eq!((a.len(), a[0].weight, &a), (2, 2, &b));
    let error = desk.write(&inventory.replace("10.2.0.0/16", "10.1.2.0/24")).unwrap_err();
    assert!(error.contains("fleet.toml:7: ") && error.contains("overlaps"), "{error}");
    let error = desk.write(&format!("{inventory}config.tenant = []")).unwrap_err();
    assert!(error.contains("must enforce the same tenants"), "{error}");
    assert_eq!(desk.config("b").tenants, b);
}

/// Two nodes with keys. The second has this `config`, and is called at 10.1.2.9.
fn pair(head: &str, config: &str) -> String {
    let key = |number| neap_config::keys::PublicKey([number; 32]);
    format!(
        "networks = ['10.126.0.0/16']\n{head}\n[[node]]\nname = 'a'\npublic_key = '{}'\n\
         [[node]]\nname = 'b'\npublic_key = '{}'\nendpoint = '10.1.2.9'\n{config}\n[[tunnel]]\na = 'a'\nb = 'b'\n",
        key(1),
        key(2)
    )
}

#[test]
fn the_ranges_are_worked_out_without_default_routes_endpoints_or_what_a_node_does_not_accept() {
    let ranges = |head: &str| {
        let desk = Desk::new();
        let announced =
            "['0.0.0.0/0', '10.1.0.0/16', '10.1.7.0/24', '10.44.0.0/16', '10.44.1.0/24', '30.0.0.0/24']";
        desk.write(&pair(head, &format!("config.announce = {announced}"))).unwrap();
        Vec::from_iter(desk.config("a").ranges.iter().map(ToString::to_string)).join(" ")
    };
    assert_eq!(ranges(""), "10.1.7.0/24 10.44.0.0/16 10.126.0.0/16");
    assert_eq!(ranges("config.accept = ['0.0.0.0/0']"), "10.1.7.0/24 10.44.0.0/16 10.126.0.0/16 30.0.0.0/24");
    assert_eq!(ranges("config.protect = ['10.44.2.0/24']"), "10.1.7.0/24 10.44.0.0/16 10.126.0.0/16");
    assert_eq!(ranges("ranges = ['10.64.0.0/10']"), "10.64.0.0/10");
    assert_eq!(ranges("config.ranges = ['10.64.0.0/10']"), "10.64.0.0/10");
    assert_eq!(ranges("ranges = []"), "");
}

#[test]
fn a_network_that_cannot_be_a_range_gets_a_warning_with_the_cause() {
    let warnings = |head: &str, config: &str| {
        let (desk, mut warnings) = (Desk::new(), Vec::new());
        fs::write(desk.path("fleet.toml"), pair(head, config)).unwrap();
        fleet::plan(&desk.path("fleet.toml"), &desk.path("out"), &mut warnings).unwrap();
        warnings.join("\n")
    };
    let around_endpoint = "config.announce = ['10.1.0.0/16']";
    assert!(warnings("", around_endpoint).contains("10.1.0.0/16 is no range, as it holds 10.1.2.9"));
    assert!(!warnings("ranges = []", around_endpoint).contains("is no range"));
    let public = "config.announce = ['30.0.0.0/24']\nconfig.accept = ['0.0.0.0/0']";
    assert!(warnings("", public).contains("30.0.0.0/24 is no range, as it is outside the `accept` of a"));
}

#[test]
fn a_range_around_an_endpoint_is_refused_unless_the_callers_protect_that() {
    let error = Desk::new().write(&pair("ranges = ['10.0.0.0/8']", "")).unwrap_err();
    assert!(
        error.contains("fleet.toml:2:") && error.contains("holds 10.1.2.9, where a calls its peer b"),
        "{error}"
    );
    Desk::new().write(&pair("ranges = ['10.0.0.0/8']\nconfig.protect = ['10.1.0.0/16']", "")).unwrap();
}
