//! Reads the `[[class]]` tables of a configuration or an inventory.

pub(crate) mod values;

use std::collections::BTreeSet;
use std::fmt;

use neap_api::text::Plain;
use neap_core::Priority;
use neap_packet::{Class, Contradiction, Match, Tenant, first_hidden};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use toml::{Spanned, Value};

use crate::source::{Error, NamedTable, Source, Text};

/// Bounds the time that the check for hidden classes takes, which at worst grows with the square of this.
const MOST_ENTRIES: usize = 10_000;
const EXAMPLE: &str = "match = [{ protocol = \"udp\", ports = [\"27000-27100\"] }]";

pub(crate) type Key = Option<Spanned<Value>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[class]] table")]
pub(crate) struct RawClass {
    name: Option<Text>,
    #[serde(rename = "match")]
    entries: Option<Entries>,
    priority: Key,
    protect: Key,
    pub metered: Key,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "conditions in braces, as in { protocol = \"udp\" }")]
struct RawMatch {
    protocol: Key,
    ports: Key,
    dscp: Key,
    from: Key,
    to: Key,
    vni: Key,
    tenant: Key,
}

/// A list of entries, or one without the brackets.
struct Entries(Vec<RawMatch>);

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct OneOrMany;
        impl<'de> Visitor<'de> for OneOrMany {
            type Value = Vec<RawMatch>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "a list of conditions, as in {EXAMPLE}")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Self::Value, A::Error> {
                Vec::deserialize(SeqAccessDeserializer::new(list))
            }

            fn visit_map<A: MapAccess<'de>>(self, table: A) -> Result<Self::Value, A::Error> {
                Ok(vec![RawMatch::deserialize(MapAccessDeserializer::new(table))?])
            }
        }
        deserializer.deserialize_any(OneOrMany).map(Self)
    }
}

impl Source<'_> {
    /// Without `tenants`, a class may name any tenant, as a policy will bring them.
    pub(crate) fn classes(
        &self,
        raw: &[Spanned<RawClass>],
        tenants: Option<&[Tenant]>,
    ) -> Result<Vec<Class>, Error> {
        self.unhidden(raw, self.signed_classes(raw, tenants)?)
    }

    /// The same without the search for hidden classes, which `neap fleet` has made before it signs a policy.
    pub(crate) fn signed_classes(
        &self,
        raw: &[Spanned<RawClass>],
        tenants: Option<&[Tenant]>,
    ) -> Result<Vec<Class>, Error> {
        let mut names = BTreeSet::new();
        let tenants = tenants.map(|tenants| tenants.iter().map(|it| it.name.as_str()).collect());
        let classes = raw
            .iter()
            .map(|class| self.class(class, &mut names, tenants.as_ref()))
            .collect::<Result<Vec<_>, _>>()?;
        if classes.iter().map(|class| class.matches.len()).sum::<usize>() > MOST_ENTRIES {
            let remedy = "list several ports or prefixes in one entry";
            return Err(
                self.error(None, format!("class.match: over {MOST_ENTRIES} entries in all; {remedy}"))
            );
        }
        Ok(classes)
    }

    fn unhidden(&self, raw: &[Spanned<RawClass>], classes: Vec<Class>) -> Result<Vec<Class>, Error> {
        let Some((hidden, hiding)) = first_hidden(&classes) else { return Ok(classes) };
        let name = |&position: &usize| format!("`{}`", Plain(&classes[position].name));
        let named = hiding.iter().take(5).map(name).collect::<Vec<_>>().join(", ");
        let (cause, them) = match hiding.len() {
            1 => (format!("class {named} takes"), "that"),
            ..=5 => (format!("classes {named} take"), "them"),
            _ => (format!("classes {named} and others take"), "them"),
        };
        let message = format!(
            "class {} can match nothing, since the earlier {cause} all its packets; move it above {them}, or remove it",
            name(&hidden)
        );
        Err(self.error(Some(raw[hidden].span().start), message))
    }

    fn class(
        &self,
        raw: &Spanned<RawClass>,
        names: &mut BTreeSet<String>,
        tenants: Option<&BTreeSet<&str>>,
    ) -> Result<Class, Error> {
        let (start, RawClass { name, entries, priority, protect, metered }) =
            (Some(raw.span().start), raw.get_ref());
        let table = NamedTable { kind: "class", example: "games", lists: "`match` lists", start };
        let name = self.unique_name(table, name.as_ref(), names)?;
        let class = format!("class `{}`", Plain(&name));
        if let Some(protect) = protect.as_ref().filter(|it| !it.get_ref().is_bool()) {
            let problem = match protect.get_ref() {
                Value::Array(_) => "a list to `protect` is for the whole file; put it above every [[table]]",
                _ => "`protect` must be true or false, without quotes",
            };
            return Err(self.error(Some(protect.span().start), format!("{class}: {problem}")));
        }
        let Some(Entries(entries)) = entries.as_ref().filter(|it| !it.0.is_empty()) else {
            let message = format!(
                "{class} can match nothing; give it a line such as {EXAMPLE}, or match = [{{}}] for all"
            );
            return Err(self.error(start, message));
        };
        let matches =
            entries.iter().map(|entry| self.entry(&class, entry, tenants)).collect::<Result<_, _>>()?;
        let priority = priority.as_ref().map_or(Ok(Priority::Normal), |it| {
            let text = Text::new(it.span(), values::text(it.get_ref()));
            self.check(&format!("{class}: priority"), &text, |text| values::priority(text))
        })?;
        let protect = protect.as_ref().is_some_and(|it| it.get_ref().as_bool() == Some(true));
        let metered = self.class_metered(&format!("{class}: metered"), metered)?;
        Ok(Class { name, matches, priority, protect, metered })
    }

    fn entry(&self, class: &str, raw: &RawMatch, tenants: Option<&BTreeSet<&str>>) -> Result<Match, Error> {
        let at = |key: &Key, message: String| self.error(key.as_ref().map(|it| it.span().start), message);
        let tenant = |name: &str| match tenants.is_none_or(|known| known.contains(name)) {
            true => Ok(name.to_owned()),
            false => Err("is no tenant; check its spelling, or add a [[tenant]]".to_owned()),
        };
        let entry = Match {
            protocols: self
                .condition(class, "protocol", &raw.protocol, values::protocol)?
                .map(|it| it.concat()),
            ports: self.condition(class, "ports", &raw.ports, values::ports)?,
            dscps: self.condition(class, "dscp", &raw.dscp, values::dscps)?,
            from: self.condition(class, "from", &raw.from, values::prefix)?,
            to: self.condition(class, "to", &raw.to, values::prefix)?,
            vnis: self.condition(class, "vni", &raw.vni, values::vnis)?,
            tenants: self.condition(class, "tenant", &raw.tenant, tenant)?,
        };
        let (key, problem) = match entry.contradiction() {
            None => return Ok(entry),
            Some(Contradiction::Ports) => {
                (&raw.ports, "its `protocol` has no `ports`; remove one of the two")
            }
            Some(Contradiction::Family) => (
                if raw.from.is_some() { &raw.from } else { &raw.to },
                "its `from`, `to` and `protocol` mix IPv4 with IPv6; give each an entry of its own",
            ),
        };
        Err(at(key, format!("{class} has an entry that can match nothing, since {problem}")))
    }

    fn condition<T>(
        &self,
        class: &str,
        key: &str,
        given: &Key,
        read: impl Fn(&str) -> Result<T, String>,
    ) -> Result<Option<Vec<T>>, Error> {
        let Some(start) = given.as_ref().map(|it| it.span().start) else { return Ok(None) };
        let items = self.items(&format!("{class}: {key}"), given, read)?;
        if items.is_empty() {
            let message = format!(
                "{class}: an empty `{key}` can match nothing; list some, or leave it out to match any"
            );
            return Err(self.error(Some(start), message));
        }
        Ok(Some(items))
    }

    /// Reads one value or a list of them. Text that is no value as a whole may itself be a list, with commas.
    pub(crate) fn items<T>(
        &self,
        field: &str,
        given: &Key,
        read: impl Fn(&str) -> Result<T, String>,
    ) -> Result<Vec<T>, Error> {
        let Some(given) = given else { return Ok(Vec::new()) };
        let listed = given.get_ref().as_array().map_or(std::slice::from_ref(given.get_ref()), Vec::as_slice);
        let mut items = Vec::new();
        for text in listed.iter().map(values::text) {
            if let Ok(whole) = read(text.trim()) {
                items.push(whole);
                continue;
            }
            for part in text.split(',') {
                items.push(self.check(field, &Spanned::new(given.span(), part.trim()), |it| read(it))?);
            }
        }
        Ok(items)
    }
}
