//! The keys of the rules about paths, as people write them.

use std::fs;
use std::path::Path;

use neap_config::keys::keygen;
use neap_config::policy::Policy;
use neap_config::{Config, Settings, fleet};
use neap_core::{Metered, Span};

const FILE: &str = "name = 'a'\nid = 1\ntags = ['eu', 'de']
[[peer]]\ninterface = 'wg-b'\nmetered = true
[[class]]\nname = 'games'\nmatch = [{ ports = [27015] }]\nmetered = '10ms'
[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16']\nwithin = ['eu', 'uk']\n";

const INVENTORY: &str = "networks = ['10.9.0.0/24']
[[site]]\nname = 'fra'\ntags = ['eu']
[[node]]\nname = 'a'\nsite = 'fra'\ntags = ['de']
[[node]]\nname = 'b'
[[tunnel]]\na = 'b'\nb = 'a'\nmetered = true
[[class]]\nname = 'games'\nmatch = [{ ports = [27015] }]\nmetered = 'never'
[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16']\nwithin = ['eu']\n";

fn parse(text: &str) -> Result<Config, String> {
    Config::parse(Path::new("neap.toml"), text).map_err(|error| error.to_string())
}

/// The text of node `a`'s file, the policy, and the warnings.
fn write(inventory: &str) -> Result<(String, Option<Policy>, Vec<String>), String> {
    let (desk, mut warnings) = (tempfile::tempdir().unwrap(), Vec::new());
    keygen(&desk.path().join("key")).unwrap();
    fs::write(desk.path().join("fleet.toml"), inventory).unwrap();
    let plan = fleet::plan(&desk.path().join("fleet.toml"), &desk.path().join("out"), &mut warnings);
    let plan = plan.map_err(|error| format!("{error:#}"))?;
    let file = plan.changes.into_iter().find(|it| it.node.as_deref() == Some("a"));
    Ok((file.unwrap().new.unwrap(), plan.policy, warnings))
}

fn with_policy(inventory: &str) -> String {
    format!("{inventory}[policy]\nkey = 'key'\n")
}

#[test]
fn everyday_spellings_read_alike() {
    let clean = parse(FILE).unwrap();
    assert_eq!(clean.classes[0].metered, Some(Metered::Saving(Span::millis(10))));
    for (usual, other) in [
        ("'10ms'", "' 10 MS'"),
        ("'10ms'", "'0.01s'"),
        ("'10ms'", "'10 milliseconds'"),
        ("['eu', 'de']", "['de', ' eu', 'eu']"),
        ("['eu', 'uk']", "'uk, eu'"),
    ] {
        assert_eq!(parse(&FILE.replace(usual, other)).as_ref(), Ok(&clean), "{other}");
    }
    assert_eq!(parse(&FILE.replace("10ms", "Never")).unwrap().classes[0].metered, Some(Metered::Never));
}

#[test]
fn slips_are_named_with_their_line() {
    let many = format!("{:?}", Vec::from_iter((0..200).map(|it| format!("tag{it}"))));
    for (right, wrong, problem) in [
        ("'10ms'", "10", ":10: class `games`: metered: `10` does not say when"),
        ("'10ms'", "true", "use \"never\", \"failure\", \"overflow\""),
        ("'10ms'", "'10m'", "out of range"),
        ("'10ms'", "'-1ms'", "out of range"),
        ("= true", "= 'never'", ":6: peer.metered: `\"never\"` is neither true nor false"),
        ("['eu', 'uk']", "[]", ":14: tenant `acme`: within: an empty list allows no node"),
        ("['eu', 'uk']", "['']", "is no tag"),
        ("['eu', 'uk']", "[['eu']]", "each tag is a word in quotes"),
        ("['eu', 'uk']", "['e\u{200b}u']", "invisible character"),
        ("['eu', 'de']", &many, "over 512 bytes"),
        ("metered = true", "tags = ['eu']", "goes above every [[table]]"),
    ] {
        let error = parse(&FILE.replace(right, wrong)).unwrap_err();
        assert!(error.contains(problem), "{error}");
    }
}

#[test]
fn an_inventorys_rules_reach_a_node_by_its_file_or_else_by_the_policy() {
    for inventory in [INVENTORY.into(), with_policy(INVENTORY)] {
        let (file, policy, warnings) = write(&inventory).unwrap();
        assert_eq!(["metered", "tags"].map(|key| file.contains(key)), [policy.is_none(); 2]);
        let config = Settings::new(parse(&file).unwrap(), policy).in_force;
        assert_eq!((config.tags_in_force(), warnings), (&["de".into(), "eu".into()][..], vec![]));
        assert_eq!((config.peers[0].metered, config.classes[0].metered), (Some(true), Some(Metered::Never)));
        assert_eq!(config.tenants[0].within, ["eu"]);
    }
    let untagged = INVENTORY.replace("tags = ", "# ");
    let error = write(&(with_policy(&untagged) + "format = 1")).err().unwrap();
    assert!(error.contains("`metered` takes a policy of the second format"), "{error}");
    assert!(write(&untagged).unwrap().2[0].contains("the tag `eu`, which no node has"));
    let outside = INVENTORY.replace("name = 'b'", "name = 'b'\nconfig.announce = ['10.1.2.0/24']");
    assert!(
        write(&outside).unwrap().2[0].contains("b: tenant `acme` has addresses at this node, which is not")
    );
}

#[test]
fn a_policys_word_wins_and_where_it_has_none_the_files_holds() {
    for (word, is_metered) in [("metered = false", false), ("", true)] {
        let (file, policy, _) = write(&with_policy(&INVENTORY.replace("metered = true", word))).unwrap();
        let own = "metered = true\n[[class]]\nname = 'games'\nmatch = {}\nmetered = 'overflow'";
        let config = Settings::new(parse(&format!("tags = ['us']\n{file}{own}")).unwrap(), policy).in_force;
        assert_eq!(
            (config.peers[0].metered, config.classes[0].metered),
            (Some(is_metered), Some(Metered::Never))
        );
        assert_eq!(config.tags_in_force(), ["de", "eu"]);
        assert!(config.warnings().iter().any(|it| it.contains("the tag `us` does not count")));
    }
}
