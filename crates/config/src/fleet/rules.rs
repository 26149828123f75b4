//! Checks an inventory's rules about paths as a whole.

use std::collections::BTreeSet;

use neap_api::text::Plain;
use neap_packet::Tenant;
use toml::Spanned;

use super::tables::Inventory;
use crate::classes::RawClass;
use crate::source::{Error, Source};
use crate::tenants::RawTenant;

impl Source<'_> {
    /// Version 0.4.1 must be able to read a policy of the first format, so that has no place for any of these keys.
    pub(super) fn check_has_no_rules(
        &self,
        inventory: &Inventory,
        classes: &[Spanned<RawClass>],
        tenants: &[Spanned<RawTenant>],
    ) -> Result<(), Error> {
        let tags = inventory.site.iter().map(|it| &it.tags).chain(inventory.node.iter().map(|it| &it.tags));
        let keys = tags
            .map(|it| ("tags", it))
            .chain(classes.iter().map(|it| ("metered", &it.get_ref().metered)))
            .chain(tenants.iter().map(|it| ("within", &it.get_ref().within)));
        let mut given = keys.filter_map(|(key, value)| Some((key, value.as_ref()?)));
        given.find(|it| it.1.get_ref().as_array().is_none_or(|list| !list.is_empty())).map_or(
            Ok(()),
            |(key, value)| {
                let problem =
                    format!("`{key}` takes a policy of the second format; add format = 2 under [policy]");
                Err(self.error(Some(value.span().start), problem))
            },
        )
    }
}

/// Names the first tag in a `within` that no node has.
pub(super) fn unknown_tag<'a>(tenants: &[Tenant], tags: impl Iterator<Item = &'a String>) -> Option<String> {
    let known = BTreeSet::from_iter(tags);
    tenants.iter().find_map(|tenant| {
        let (name, tag) = (Plain(&tenant.name), Plain(tenant.within.iter().find(|it| !known.contains(it))?));
        Some(format!("tenant `{name}` is `within` the tag `{tag}`, which no node has; check its spelling"))
    })
}
