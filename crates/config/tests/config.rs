//! Configurations as people write them, right and wrong.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use neap_config::Config;
use proptest::prelude::*;

const CLEAN: &str = r#"name = "fra-01"
id = 1
addresses = ["fd00:7e::a/128", "10.0.0.1/32"]

[[peer]]
interface = "wg-lon03"
bandwidth = "1 Gbit/s"
"#;

fn parse(text: &str) -> Result<Config, String> {
    Config::parse(Path::new("neap.toml"), text).map_err(|error| error.to_string())
}

#[test]
fn everyday_spellings_read_like_the_clean_file() {
    let clean = parse(CLEAN).unwrap();
    assert_eq!(clean.peers[0].bandwidth, Some(125e6));
    let variants = [
        CLEAN.replace('\n', "\r\n"),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace("fd00:7e::a/128", "FD00:7E::A"),
        CLEAN.replace("10.0.0.1/32", " 10.0.0.1 "),
        CLEAN.replace("1 Gbit/s", "1000mbit"),
        CLEAN.replace("1 Gbit/s", "1Gbps"),
        CLEAN.replace("1 Gbit/s", "1000 Mb/s"),
        CLEAN.replace("1 Gbit/s", "1.0\u{a0}Gbits / sec"),
        CLEAN.replace("1 Gbit/s", "1GBit"),
        CLEAN.replace("wg-lon03", "wg-lon03\u{a0}"),
        format!("state_dir = \"\"\n{CLEAN}"),
    ];
    for text in variants {
        assert_eq!(parse(&text).as_ref(), Ok(&clean), "{text}");
    }
}

#[test]
fn an_address_is_announced_as_one_host() {
    let config = parse(&format!("announce = [\"10.9.0.0/16\"]\n{}", CLEAN.replace("/32", "/24"))).unwrap();
    let announced: Vec<_> = config.record().prefixes.iter().map(ToString::to_string).collect();
    assert_eq!(announced, ["10.0.0.1/32", "fd00:7e::a/128", "10.9.0.0/16"]);
}

#[test]
fn a_bad_range_or_target_is_refused_with_its_cause() {
    let peer = "[[peer]]\nname = \"hub\"\nendpoint = \"10.1.2.9\"\npublic_key = \"hSDwCYkwp1R0i33ctD73Wg2/Og0mOBr066SpjqqbTmo=\"";
    let with = |line: &str| parse(&format!("{line}\nprivate_key_file = \"key\"\n{CLEAN}{peer}"));
    for (line, cause) in [
        ("ranges = ['0.0.0.0/0']", "is a default route"),
        ("ranges = ['2000::/3']", "is a default route"),
        ("ranges = ['10.44.0.1/16']", "write 10.44.0.0/16"),
        ("ranges = ['224.0.0.0/8']", "cannot be routed"),
        ("ranges = ['10.0.0.0/8']", "holds 10.1.2.9, where fra-01 calls its peer hub"),
        ("exit_check = ['example.net:443']", "is no address"),
        ("exit_check = ['192.0.2.0/24']", "is no address"),
        ("exit_check = ['192.0.2.1:0']", "has the port 0"),
        ("exit_check = ['127.0.0.1']", "cannot lie behind an exit"),
        (&format!("exit_check = {:?}", ["192.0.2.1"; 9]), "up to 8"),
    ] {
        let error = with(line).unwrap_err();
        assert!(error.starts_with("neap.toml:1:") && error.contains(cause), "{error}");
    }
    let config = with("ranges = ['10.0.0.0/14']\nprotect = ['10.1.0.0/16']").unwrap();
    assert!(config.sealed_ranges().iter().map(ToString::to_string).eq(["10.0.0.0/16", "10.2.0.0/15"]));
    let targets = ["192.0.2.53", "2001:db8::53", "198.51.100.1:443", "[2001:db8::1]:443"];
    let config = with(&format!("exit_check = {targets:?}")).unwrap();
    assert!(config.exit_check.iter().map(ToString::to_string).eq(targets));
}

#[test]
fn errors_name_the_file_the_field_and_the_remedy() {
    let cases = [
        (CLEAN.replace("addresses", "adresses"), ["neap.toml:3:", "unknown field `adresses`", "`addresses`"]),
        (CLEAN.replace("id = 1", "id = 0"), ["neap.toml:2:", "id: `0`", "1 to 65535"]),
        (CLEAN.replace("id = 1", "id = \"1\""), ["neap.toml:2:", "id = \"1\"", "without quotes"]),
        (CLEAN.replace("id = 1", ""), ["neap.toml:", "id is missing", "id = 1"]),
        (CLEAN.replace("/32", "/33"), ["neap.toml:3:", "addresses: `10.0.0.1/33`", "0 to 32"]),
        (CLEAN.replace("10.0.0.1/32", "fe80::1"), ["neap.toml:3:", "addresses: `fe80::1`", "link-local"]),
        (CLEAN.replace("1 Gbit/s", "1000"), ["neap.toml:7:", "peer.bandwidth", "500 Mbit/s"]),
        (CLEAN.replace("1 Gbit/s", "100 MBps"), ["neap.toml:7:", "peer.bandwidth", "500 Mbit/s"]),
        (CLEAN.replace("wg-lon03", "neap0"), ["neap.toml:6:", "peer.interface", "own device"]),
        (CLEAN.replace("wg-lon03", "a\\u001b[2J"), ["neap.toml:6:", "`a\\u{1b}[2J`", "15 bytes"]),
        (
            format!("{CLEAN}[[peer]]\ninterface = \"wg-lon03\""),
            ["neap.toml:9:", "`wg-lon03`", "already a peer"],
        ),
        (CLEAN.replace("[[peer]]", "[peer]"), ["neap.toml:5:", "`[peer]`", "[[peer]]"]),
        (format!("announce = '10.1.0.0/16'\n{CLEAN}"), ["neap.toml:1:", "announce", "in brackets"]),
        (format!("{CLEAN}mtu = 1300"), ["neap.toml:8:", "`mtu`", "goes above"]),
        (CLEAN.replace("\"fra-01\"", "“fra-01”"), ["neap.toml:1:", "name", "retype the quotes"]),
        (format!("table = 255\n{CLEAN}"), ["neap.toml:1:", "table: `255`", "\"main\""]),
        (format!("metrics = \"6327\"\n{CLEAN}"), ["neap.toml:1:", "metrics: `6327`", "127.0.0.1:6327"]),
        (format!("announce = [\"10.1.2.3/16\"]\n{CLEAN}"), ["neap.toml:1:", "announce", "write 10.1.0.0/16"]),
    ];
    for (text, expected) in cases {
        let error = parse(&text).unwrap_err();
        assert!(expected.iter().all(|part| error.contains(part)), "{error}");
    }
}

#[test]
fn a_value_that_is_not_what_it_seems_is_refused_in_words_that_fit() {
    let cases = [
        ("transit = no", "`true` or `false`"),
        ("transit = False", "`true` or `false`"),
        ("transit = 0", "`true` or `false`"),
        ("transit = 'false'", "`true` or `false`, without quotes"),
        ("metrics = off", "in quotes"),
        ("site = nyc", "in quotes"),
        ("site = 7", "in quotes"),
        ("announce = [10.1.0.0/16]", "in quotes"),
        ("mtu = 1,320", "without separators"),
        ("mtu: 1320", "key = value"),
        ("; a note", "with `#`"),
        ("```toml", "Markdown fence"),
        ("mtu\u{200b} = 1320", "invisible character"),
        ("device = 'neap0\u{200b}'", "U+200B"),
        ("device = 'ne\u{ad}ap'", "U+00AD"),
        ("device = 'neap\u{fe0f}'", "U+FE0F"),
        ("device = 'neap–0'", "dash"),
        ("site = '\u{feff}fra'", "U+FEFF"),
        ("state_dir = '/var/lib/neap\u{200e}'", "U+200E"),
        ("announce = ['10.1.0.0/16\u{2060}']", "U+2060"),
        ("[[peer]]\ninterface = 'wg0\u{200b}'", "U+200B"),
        ("[[peer]]\ninterface = 'wg0'\nbandwidth = '500 MB/s'", "bytes"),
        ("[[peer]]\ninterface = 'wg0'\nbandwidth = '1,500 Mb/s'", "comma"),
    ];
    for (line, expected) in cases {
        let error = parse(&format!("name = 'a'\nid = 1\n{line}")).unwrap_err();
        assert!(error.contains(expected) && !error.contains("float"), "{error}");
    }
    for site in ["zu\u{308}rich", "मुंबई", "نیم\u{200c}روز", "🏳\u{fe0f}\u{200d}🌈", "new york"]
    {
        assert_eq!(parse(&format!("site = '{site}'\n{CLEAN}")).unwrap().site, site);
    }
}

const KEY: &str = "xTIBA5rboUvnH4htodjb6e697QjLERt1NAB4mZqp8Dg=";

fn encrypted(peer: &str) -> String {
    format!("private_key_file = 'key'\n{CLEAN}[[peer]]\n{peer}\n")
}

#[test]
fn endpoints_are_read_as_people_write_them() {
    let cases = [
        (" 192.0.2.1:6328 ", "192.0.2.1"),
        ("2001:DB8::1", "2001:db8::1"),
        ("[2001:db8::1]", "2001:db8::1"),
        ("[2001:db8::1]:7", "[2001:db8::1]:7"),
        ("Lon-03.Example.net:7", "lon-03.example.net:7"),
    ];
    for (written, name) in cases {
        let config = parse(&encrypted(&format!("public_key = ' {KEY}'\nendpoint = '{written}'"))).unwrap();
        assert_eq!(config.peers[1].name, name);
    }
    for bad in ["", "192.0.2.300", "host:0", "host:65536", "udp://host", "0.0.0.0", "fe80::1", "a b"] {
        let error = parse(&encrypted(&format!("public_key = '{KEY}'\nendpoint = '{bad}'"))).unwrap_err();
        assert!(error.contains("peer.endpoint"), "{error}");
    }
}

#[test]
fn nothing_is_sent_in_the_clear_and_no_error_repeats_a_key() {
    let peer = format!("public_key = '{KEY}'");
    let cases = [
        (encrypted("endpoint = '192.0.2.1'"), "add the peer's `public_key`"),
        (encrypted(&format!("interface = 'wg0'\n{peer}")), "remove one kind"),
        (encrypted(&format!("{peer}\n[[peer]]\n{peer}")), "already a peer's"),
        (encrypted(&format!("public_key = '{}='", "A".repeat(43))), "is no public key"),
        (encrypted(&format!("{peer}\nnext_{peer}")), "the same as `public_key`"),
        (encrypted(&format!("{peer}\nbind = 'eth1'\n[[peer]]\n{peer}")), "already a peer's"),
        (encrypted(&format!("{peer}\nbind = '192.0.2.300'")), "nothing to send from"),
        (encrypted(&format!("{peer}\nbind = 'neap0'")), "the daemon's own device"),
        (encrypted(&format!("{peer}\nbind = '192.0.2.1'\nendpoint = 'fd00::1'")), "IP version"),
        (encrypted("interface = 'wg0'\nbind = 'eth1'"), "remove one kind"),
        (format!("{CLEAN}[[peer]]\n{peer}"), "private_key_file is missing"),
        (format!("private_key_file = '{KEY}'\n{CLEAN}"), "a file of its own"),
        (format!("private_key = '{KEY}'\n{CLEAN}"), "unknown field"),
        (format!("PrivateKey = {KEY}\n{CLEAN}"), "neap.toml:1:"),
        (KEY.into(), "neap.toml:1:"),
    ];
    for (text, expected) in cases {
        let error = parse(&text).unwrap_err();
        assert!(error.contains(expected) && !error.contains(&KEY[..20]), "{error}");
    }
}

#[test]
fn an_endpoint_inside_the_overlay_gets_a_warning() {
    let warnings = |address: &str, endpoint: &str| {
        let text = encrypted(&format!("public_key = '{KEY}'\nendpoint = '{endpoint}'"));
        parse(&text.replace("10.0.0.1/32", address)).unwrap().warnings().join("\n")
    };
    assert!(warnings("10.0.0.1/24", "10.0.0.2").contains("overlay network 10.0.0.0/24"));
    assert!(warnings("10.0.0.1/32", "10.0.0.1").contains("overlay network 10.0.0.1/32"));
    assert!(warnings("fd01::1/64", "[fd01::2]:443").contains("overlay network fd01::/64"));
    for outside in ["10.0.1.2", "lon-03.example.net"] {
        assert_eq!(warnings("10.0.0.1/24", outside), "");
    }
}

#[test]
fn the_private_key_is_made_once_and_must_be_private() {
    let dir = tempfile::tempdir().unwrap();
    let [file, key] = ["neap.toml", "key"].map(|name| dir.path().join(name));
    let load = |peer: &str| {
        fs::write(&file, encrypted(&format!("public_key = '{peer}'"))).unwrap();
        Config::load(&file).map_err(|error| error.to_string())
    };
    assert!(load(KEY).unwrap_err().contains(&format!("make it with `neap keygen {}`", key.display())));
    let public = neap_config::keys::keygen(&key).unwrap();
    assert_eq!(neap_config::keys::keygen(&key).unwrap(), public);
    let secret = fs::read_to_string(&key).unwrap();
    assert!(!format!("{:?}", load(KEY).unwrap()).contains(secret.trim()));
    assert!(load(&public.to_string()).unwrap_err().contains("this node's own key"));
    assert!(load(secret.trim()).unwrap_err().contains("this node's own key"));
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(load(KEY).unwrap_err().contains("chmod 600"));
}

#[test]
fn the_manuals_example_is_valid() {
    let manual = include_str!("../../../docs/reference/configuration.md");
    let example = manual.split("```toml").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    assert_eq!(parse(example).unwrap().peers.len(), 2);
}

proptest! {
    #[test]
    fn a_damaged_file_is_read_or_refused_in_one_plain_line(at in 0..CLEAN.len(), cut in 0_usize..9, text in "(?s).{0,6}") {
        let damaged = format!("{}{text}{}", &CLEAN[..at], CLEAN.get(at + cut..).unwrap_or_default());
        if let Err(error) = parse(&damaged) {
            prop_assert!(error.starts_with("neap.toml") && !error.contains(char::is_control), "{error}");
        }
    }
}

#[test]
fn a_relative_state_dir_starts_at_the_configurations_directory() {
    let with =
        |dir| Config::parse(Path::new("/etc/neap/neap.toml"), &format!("state_dir = '{dir}'\n{CLEAN}"));
    for (dir, meant) in [("state", "/etc/neap/state"), ("/var/lib/neap", "/var/lib/neap")] {
        assert_eq!(with(dir).unwrap().state_dir.unwrap(), Path::new(meant));
    }
    assert!(with("~/neap").unwrap_err().to_string().contains("only a shell"));
}

#[test]
fn the_tables_that_the_daemon_fills_itself_are_refused() {
    for line in ["table = 6327", "table = 6329", "announce_table = 6328"] {
        assert!(parse(&format!("{line}\n{CLEAN}")).unwrap_err().contains("Neap's own"), "{line}");
    }
}

fn with_class(entry: &str) -> String {
    format!("{CLEAN}\n[[class]]\nname = 'games'\npriority = 'high'\nmatch = [\n  {{ {entry} }},\n]\n")
}

#[test]
fn a_class_is_read_as_people_write_it() {
    let entry =
        "protocol = 'udp', ports = ['80', '27000-27100'], dscp = ['EF'], from = ['10.0.0.1/32'], vni = [5]";
    let text = with_class(entry);
    let clean = parse(&text).unwrap();
    assert_eq!(clean.classes[0].matches[0].ports, Some(vec![80..=80, 27000..=27100]));
    assert_eq!(clean.changes_from(&parse(CLEAN).unwrap()), Ok(vec!["changed classes".into()]));
    let head = text.split("match").next().unwrap();
    for text in [
        text.replace("'udp'", "['UDP']"),
        text.replace("'udp'", "17"),
        text.replace("'high'", "'High '"),
        text.replace("'80'", "80"),
        text.replace("['80', '27000-27100']", "'80, 27000 - 27100'"),
        text.replace("27000-", "27000:"),
        text.replace("27000-", "27000–"),
        text.replace("['EF']", "'ef'"),
        text.replace("'EF'", "46"),
        text.replace("'EF'", "'0x2E'"),
        text.replace("['10.0.0.1/32']", "'10.0.0.1'"),
        text.replace("[5]", "'5'"),
        format!("{head}match = {{ {entry} }}"),
        format!("{head}[[class.match]]\n{}", entry.replace("p', ", "p'\n").replace("], ", "]\n")),
    ] {
        assert_eq!(parse(&text).as_ref(), Ok(&clean), "{text}");
    }
    let manual = include_str!("../../../docs/guide/classes.md").split("```toml\n").nth(1).unwrap();
    assert!(parse(&format!("{CLEAN}{}", manual.split("```").next().unwrap())).unwrap().classes.len() > 1);
}

#[test]
fn a_class_that_is_wrong_or_can_match_nothing_is_refused() {
    let after = |entries: &[&str]| {
        let class = |(at, entry)| format!("[[class]]\nname = 'c{at}'\nmatch = [{{ {entry} }}]\n");
        CLEAN.to_owned() + &entries.iter().enumerate().map(class).collect::<String>()
    };
    let entries = [
        ("ports = [0]", "ports: `0` is no port"),
        ("ports = ['1-65536']", "`1-65536` is no port"),
        ("ports = ['27,015']", "`015` is no port"),
        ("ports = [27000-27100]", "anything else in quotes"),
        ("ports = 80:90", "anything else in quotes"),
        ("ports = ['90-80']", "is backwards; write \"80-90\""),
        ("ports = []", "an empty `ports` can match nothing"),
        ("port = 80", "unknown field `port`"),
        ("protocol = 'quic'", "is no IP protocol"),
        ("protocol = 'icmp', ports = [80]", "has no `ports`"),
        ("dscp = [184]", "TOS byte, write 46"),
        ("dscp = ['AF51']", "is no DSCP"),
        ("from = ['10.1.2.3/16']", "write 10.1.0.0/16"),
        ("to = ['10.0.0.0/33']", "0 to 32"),
        ("to = ['127.0.0.1']", "cannot be routed"),
        ("from = ['10.0.0.0/8'], to = ['::/0']", "mix IPv4 with IPv6"),
        ("vni = [16777216]", "is no VNI"),
        ("tenant = 'acme'", "tenant: `acme` is no tenant"),
    ];
    let cases = entries.map(|(entry, problem)| (with_class(entry), 13, problem)).into_iter().chain([
        (with_class("") + "protect = 'yes'", 15, "`protect` must be true or false"),
        (with_class("").replace("high", "urgent"), 11, "class `games`: priority: `urgent` is no priority"),
        (with_class("").replace("{  },", ""), 9, "can match nothing"),
        (with_class("").replace("name = 'games'", ""), 9, "class.name is missing"),
        (with_class("").replace("[[class]]", "[class]"), 9, "as in [[class]]"),
        (after(&["ports = 1", "ports = 2"]).replace("c1", "c0"), 12, "is there twice"),
        (after(&["protocol = 'udp'", "protocol = 'udp', ports = '1-3999'"]), 11, "class `c0` takes all"),
        (after(&["vni = '1-5'", "vni = '6-9'", "vni = '3-7'"]), 14, "classes `c0`, `c1` take all"),
    ]);
    for (text, line, problem) in cases {
        let error = parse(&text).unwrap_err();
        assert!(error.starts_with(&format!("neap.toml:{line}: ")) && error.contains(problem), "{error}");
    }
}

/// The second tenant's own lines begin at line 13.
fn with_tenant(lines: &str) -> String {
    format!(
        "{CLEAN}[[tenant]]\nname = 'Acme, Inc.'\nprefixes = ['10.1.0.0/16', '10.1.1.0/24']\nvni = '5-9'\n[[tenant]]\n{lines}\n"
    )
}

#[test]
fn tenants_are_read_and_a_class_can_name_them() {
    let text = with_tenant("name = 'b'\nvni = 10\nweight = 3\nmay_reach = '::/0, 10.9.0.1'")
        + "[[class]]\nname = 'c'\nmatch = { tenant = ['Acme, Inc.', 'b'] }";
    let config = parse(&text).unwrap();
    let [acme, b] = &config.tenants[..] else { panic!("{:?}", config.tenants) };
    assert_eq!((acme.weight, acme.prefixes.len(), b.weight, b.may_reach.len()), (1, 2, 3, 2));
    assert_eq!(config.classes[0].matches[0].tenants, Some(vec![acme.name.clone(), b.name.clone()]));
    let lighter = parse(&text.replace("weight = 3", "")).unwrap();
    assert_eq!(lighter.changes_from(&config), Ok(vec!["changed tenants".into()]));
}

#[test]
fn a_tenant_that_is_wrong_or_overlaps_another_is_refused() {
    for (lines, line, problem) in [
        ("prefixes = ['10.1.9.0/24']", 13, "10.1.9.0/24 overlaps 10.1.0.0/16 of tenant `Acme, Inc.`"),
        ("prefixes = ['10.0.0.0/8']", 13, "10.0.0.0/8 overlaps 10.1.0.0/16"),
        ("prefixes = ['::ffff:10.1.0.1']", 13, "write the IPv4 address"),
        ("prefixes = ['::/0']", 13, "put that in `may_reach`"),
        ("prefixes = ['10.2.0.1/16']", 13, "write 10.2.0.0/16"),
        ("prefixes = []", 12, "has no addresses"),
        ("prefix = '10.2.0.0/16'", 13, "unknown field `prefix`"),
        ("vni = '9-12'", 13, "vni: 9 also belongs to tenant `Acme, Inc.`"),
        ("vni = 1\nweight = 0", 14, "weight: `0` is no weight"),
        ("vni = 1\nweight = 1.5", 14, "weight: `1.5` is no weight"),
        ("vni = 1\nmay_reach = ['acme']", 14, "may_reach: `acme` is not an IP address"),
    ] {
        let error = parse(&with_tenant(&format!("{lines}\nname = 'b'"))).unwrap_err();
        assert!(error.starts_with(&format!("neap.toml:{line}: ")) && error.contains(problem), "{error}");
    }
    assert!(parse(&with_tenant("name = 'Acme, Inc.'\nvni = 1")).unwrap_err().contains("is there twice"));
}

#[test]
fn every_one_sided_entry_of_may_reach_is_told_of() {
    let warnings = |asks: &str, allows: &str| {
        let client = format!("name = 'b'\nprefixes = ['10.2.0.0/16', 'fd02::/48']\nmay_reach = [{asks}]");
        let service = format!("name = 'dns'\nprefixes = ['10.9.0.53', 'fd09::/64']\nmay_reach = [{allows}]");
        parse(&with_tenant(&format!("{client}\n[[tenant]]\n{service}"))).unwrap().warnings().join("\n")
    };
    let both = "'10.9.0.53', 'fd09::53'";
    assert!(warnings("'10.9.0.0/24'", "").contains("`b` cannot reach 10.9.0.53/32"));
    assert!(warnings(both, "'10.2.0.0/16'").contains("`b` cannot reach fd09::53/128"));
    assert!(warnings(both, "'0.0.0.0/0'").contains("2 entries are one-sided"));
    assert_eq!(warnings(both, "'10.2.0.0/16', 'fd02::1'"), "");
    assert_eq!(warnings("'0.0.0.0/0', '10.2.0.0/15'", ""), "");
}

#[test]
fn what_tenants_cannot_do_gets_a_warning() {
    let warnings = |text: &str| parse(text).unwrap().warnings().join("\n");
    let text = with_tenant("name = 'b'\nprefixes = '10.2.0.0/16'\nmay_reach = '10.1.0.5'");
    assert!(warnings(&text).contains("tenant `b` cannot reach 10.1.0.5/32"));
    assert!(!warnings(&text.replace("vni = '5-9'", "may_reach = '10.2.3.0/24'")).contains("cannot reach"));
    assert!(
        warnings(&format!("announce_via_default = ['10.0.0.0/14']\n{text}")).contains("never enter Neap")
    );
    let relayed = text.replace("vni = '5-9'", "");
    assert!(warnings(&relayed).contains("a relay refuses nothing"));
    assert!(!warnings(&format!("announce = ['10.2.7.0/24']\n{relayed}")).contains("a relay refuses nothing"));
}
