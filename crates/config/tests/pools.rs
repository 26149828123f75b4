//! An inventory's pools, and the ids that are set aside for them.

use std::fs;

use neap_config::fleet;
use neap_config::keys::{PrivateKey, hide_keys, keygen};
use neap_config::policy::Policy;

struct Desk(tempfile::TempDir);

impl Desk {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        keygen(&dir.path().join("admin.key")).unwrap();
        Self(dir)
    }

    /// Also gives the warnings.
    fn write(&self, inventory: &str) -> Result<(Policy, String), String> {
        let (file, mut warnings) = (self.0.path().join("fleet.toml"), Vec::new());
        fs::write(&file, inventory).unwrap();
        let plan =
            fleet::plan(&file, &self.0.path().join("out"), &mut warnings).map_err(|it| format!("{it:#}"))?;
        plan.carry_out().unwrap();
        Ok((plan.policy.unwrap(), warnings.concat()))
    }
}

/// A site with these gateways, and a pool with these lines.
fn inventory(gateways: &[u8], pool: &str) -> String {
    let nodes = gateways.iter().map(|&it| {
        let key = PrivateKey::new([it; 32]).public;
        format!("[[node]]\nname = 'g{it}'\nsite = 'fra'\nendpoint = '192.0.2.{it}'\npublic_key = '{key}'\n")
    });
    format!(
        "networks = ['10.9.0.0/24']\npolicy.key = 'admin.key'\nsite = [{{ name = 'fra', mesh = true }}]\n{}\
         [[pool]]\nname = 'web'\nsite = 'FRA'\n{pool}\n",
        String::from_iter(nodes)
    )
}

fn blocks(policy: &Policy) -> Vec<(u16, u16, u16)> {
    policy.pools[0].blocks.iter().map(|it| (it.gateway.0, it.first, it.last)).collect()
}

#[test]
fn an_id_stays_with_its_gateway_whatever_is_edited_or_lost() {
    let desk = Desk::new();
    let write = |gateways, size| desk.write(&inventory(gateways, size)).unwrap().0;
    assert_eq!(blocks(&write(&[1, 2, 3], "size = 10")), [(1, 4, 8), (2, 9, 13), (3, 14, 18)]);
    assert_eq!(write(&[3, 2, 1], "size = 10").version, 1);
    assert_eq!(blocks(&write(&[1, 2, 3], "size = 2")), [(1, 4, 8), (2, 9, 13), (3, 14, 18)]);
    fs::remove_file(desk.0.path().join("fleet.toml.ids")).unwrap();
    let policy = write(&[1, 3, 4], "size = 12");
    assert_eq!(blocks(&policy), [(1, 4, 8), (2, 9, 13), (3, 14, 18), (1, 20, 20), (3, 21, 21), (19, 22, 27)]);
    assert_eq!(Vec::from_iter(policy.pools[0].gateways.iter().map(|it| it.0)), [1, 3, 19]);

    let without = inventory(&[1, 5], "size = 1").split("[[pool]]").next().unwrap().to_owned();
    assert_eq!(desk.write(&without).unwrap().0.nodes.keys().last().unwrap().0, 28);
    assert!(desk.write(&(without + "id = 9")).unwrap_err().contains("set aside for the pool web"));
}

#[test]
fn a_small_network_holds_the_pool_without_its_reserve_or_says_what_is_missing() {
    let (policy, warnings) = Desk::new().write(&inventory(&[1, 2], "size = 252")).unwrap();
    assert_eq!(blocks(&policy), [(1, 3, 128), (2, 129, 254)]);
    assert!(warnings.contains("while one of its gateways is down"), "{warnings}");
    let error = Desk::new().write(&inventory(&[1, 2], "size = 253")).unwrap_err();
    assert!(error.contains("needs 254 more ids, and `networks` has 252 left"), "{error}");
}

#[test]
fn no_id_counts_for_a_pool_whose_address_a_node_has() {
    let desk = Desk::new();
    let write = |addresses: &str| {
        let lines = format!("config.addresses = [{addresses}]\n[[pool]]");
        desk.write(&inventory(&[1], "size = 3").replace("[[pool]]", &lines)).unwrap().0
    };
    assert_eq!(blocks(&write("'10.9.0.3/32'")), [(1, 2, 2), (1, 4, 5)]);
    let policy = write("'10.9.0.3/32', '10.9.0.4/32'");
    assert_eq!(blocks(&policy), [(1, 2, 2), (1, 4, 6)]);
    assert_eq!(
        Vec::from_iter(policy.pools[0].ids().filter(|&it| policy.claim_on(it).is_some()).map(|it| it.0)),
        [4]
    );
}

#[test]
fn the_only_gateway_can_be_revoked() {
    let (desk, whole) = (Desk::new(), inventory(&[1], "size = 3"));
    desk.write(&whole).unwrap();
    let other = format!("[[node]]\nname = 'far'\npublic_key = '{}'\n", PrivateKey::new([9; 32]).public);
    let (policy, warnings) =
        desk.write(&whole.replace("[[pool]]", &format!("revoked = true\n{other}[[pool]]"))).unwrap();
    assert!(policy.pools[0].gateways.is_empty() && warnings.contains("has no gateway left"), "{warnings}");
}

#[test]
fn a_lost_ids_file_is_named_though_the_policy_has_the_present_ids() {
    let (desk, inventory) = (Desk::new(), inventory(&[1], "size = 1"));
    assert!(!desk.write(&inventory).unwrap().1.contains("is missing"));
    fs::remove_file(desk.0.path().join("fleet.toml.ids")).unwrap();
    assert!(desk.write(&inventory).unwrap().1.contains("fleet.toml.ids is missing"));
}

#[test]
fn times_are_read_as_people_write_them() {
    for (text, seconds) in
        [("10min", 600), ("10 m", 600), (" 90S", 90), ("1h 30min", 5400), ("2d", 172_800), ("1.5h", 5400)]
    {
        let (policy, _) =
            Desk::new().write(&inventory(&[1], &format!("size = 1\ngone_after = '{text}'"))).unwrap();
        assert_eq!(policy.pools[0].gone_after().0, seconds * 1_000_000, "{text}");
    }
}

#[test]
fn each_mistake_is_named() {
    let good = inventory(&[1], "size = 5");
    let edit = |old, new| good.replace(old, new);
    let mistakes = [
        (edit("size = 5", ""), "missing field `size`"),
        (edit("size = 5", "size = 0"), "pool.size: `0` is out of range"),
        (edit("size = 5", "size = 5\ngone_after = 600"), "write one with its unit"),
        (edit("size = 5", "size = 5\ngone_after = '0s'"), "is out of range"),
        (edit("size = 5", "size = 5\nmay_announce = ['10.0.0.0/8']"), "could take another's address"),
        (edit("size = 5", "size = 5\n[[pool]]\nname = 'Web'\nsite = 'fra'\nsize = 1"), "is there twice"),
        (edit("[[pool]]", "[pool]"), "as in [[pool]]"),
        (edit("'FRA'", "'ams'"), "is no site"),
        (edit("endpoint = '192.0.2.1'", ""), "has no relay that members could call"),
        (edit("mesh = true", "transit = false"), "has no relay that members could call"),
        (edit("networks = ['10.9.0.0/24']", ""), "needs addresses"),
        (edit("policy.key = 'admin.key'", ""), "add a [policy] table"),
        (edit("policy.key", "policy.format = 1\npolicy.key"), "add format = 2"),
        (
            edit("policy.key", "policy.revoked_ids = [3]\npolicy.key"),
            "put the member's key in `revoked_keys`",
        ),
    ];
    for (inventory, words) in mistakes {
        let error = Desk::new().write(&inventory).unwrap_err();
        assert!(error.contains(words), "{words}: {error}");
    }
}

#[test]
fn an_error_quotes_no_token() {
    assert_eq!(hide_keys("a = 'neap_token_Ab-9_x' or neap_token_zz."), "a = '(a token)' or (a token).");
}

#[test]
fn a_network_around_the_endpoint_of_a_gateway_is_no_range() {
    let gateway = "site = 'fra'\nconfig.announce = ['192.0.2.0/24']\n";
    let (policy, warnings) =
        Desk::new().write(&inventory(&[1], "size = 1").replace("site = 'fra'\n", gateway)).unwrap();
    assert_eq!(policy.ranges, ["10.9.0.0/24".parse().unwrap()]);
    assert!(warnings.contains("192.0.2.0/24 is no range, as it holds 192.0.2.1"), "{warnings}");
}
