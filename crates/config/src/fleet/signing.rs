//! The keys that the inventory's `[policy]` table names, and the signing of a policy.

use std::time::UNIX_EPOCH;

use super::ids::{Ids, PastSigner};
use super::tables::RawPolicy;
use crate::policy::{Endorsement, Format, Policy, Signer, SigningKey, seal};
use crate::source::{Error, Source, Text};

/// All that it takes to sign the fleet's policies.
pub struct Signing {
    pub format: Format,
    pub sealed: bool,
    pub key: SigningKey,
    /// The oldest comes first, and the present key last.
    history: Vec<PastSigner>,
    /// The keys that the nodes' files trust.
    pub trusted: Vec<Signer>,
    pub least_version: u64,
}

/// Adds what only the `last` policy tells, as when the ids file is lost or out of date.
fn complete(history: &mut Vec<PastSigner>, last: &Policy) {
    if history.iter().all(|it| it.key != last.signer()) {
        history.retain(|it| !last.signers.contains(&it.key));
        let endorsements =
            [None].into_iter().chain(last.endorsements.iter().map(|it| Some(it.signature.clone())));
        history.extend(
            last.signers.iter().zip(endorsements).map(|(&key, endorsement)| PastSigner { key, endorsement }),
        );
    }
    last.retired.iter().rev().for_each(|&key| add_retired(history, key));
}

/// The key goes first, where it parts no other from its endorsement.
fn add_retired(history: &mut Vec<PastSigner>, key: Signer) {
    if history.iter().all(|it| it.key != key) {
        history.insert(0, PastSigner { key, endorsement: None });
    }
}

impl Source<'_> {
    /// Notes the format and `sealed` in the `ids`, and the inventory's key if it is new. `policy` is the one that was written before.
    pub(super) fn signing(
        &self,
        raw: &RawPolicy,
        all_have_keys: bool,
        ids: &mut Ids,
        policy: Option<&Policy>,
    ) -> Result<Signing, Error> {
        // A fleet that exists may have nodes that cannot read the second format, so it has to ask for that.
        let is_new = ids.is_of_a_new_fleet() && !raw.follows_another();
        let usual = if is_new { Format::Directory } else { Format::First };
        let format = raw.format.or(policy.map(|it| it.format)).or(ids.policy_format).unwrap_or(usual);
        ids.policy_format = Some(format).filter(|&it| it != Format::First);
        // Only a word of the operator's ends sealing, and never the loss of a line or a file.
        let can_begin = is_new && all_have_keys && format == Format::Directory;
        let usually = policy.map_or(ids.sealed || can_begin, |it| it.sealed);
        ids.sealed = raw.sealed.as_ref().map_or(usually, |it| *it.get_ref());
        if ids.sealed && format == Format::First {
            let remedy = "under [policy], set format = 2 or sealed = false";
            let place = raw.sealed.as_ref().map(|it| it.span().start);
            return Err(self.error(place, format!("sealing takes a policy of the second format; {remedy}")));
        }
        let (sealed, history) = (ids.sealed, &mut ids.signers);
        let load = |field, name: &Text| {
            self.check(field, name, |name| SigningKey::load(&self.file.with_file_name("").join(name.trim())))
        };
        policy.into_iter().for_each(|policy| complete(history, policy));
        let (key, last) = (load("policy.key", &raw.key)?, history.last().map(|it| it.key));
        let is_former = last != Some(key.signer()) && history.iter().any(|it| it.key == key.signer());
        if is_former || raw.lost_key == Some(key.signer()) {
            return self.check("policy.key", &raw.key, |_| {
                Err("has been replaced, and may never sign again; name its successor, or a new key".into())
            });
        }
        // The thief of a key may have endorsed others, which are lost with it.
        let is_lost = raw.lost_key == last
            || policy
                .is_some_and(|it| Some(it.signer()) == last && it.is_vouched_for_by(raw.lost_key.as_slice()));
        if last != Some(key.signer()) {
            let former = raw.former_key.as_ref().filter(|_| last.is_none() || raw.lost_key != last);
            let former = former.map(|name| load("policy.former_key", name)).transpose()?;
            let former = former.filter(|former| former.signer() != key.signer());
            match (last, former.as_ref().map(SigningKey::signer)) {
                (None, first) => history.extend(first.map(|key| PastSigner { key, endorsement: None })),
                (_, former) if former == last || former.is_none() && is_lost => {}
                (Some(last), _) => {
                    let problem =
                        "did not sign the last policy; name the file of the key that did as `former_key`";
                    let mut error =
                        self.check("policy.key", &raw.key, |_| Err::<(), _>(problem.into())).unwrap_err();
                    // Errors hide all that looks like a key, but this one is public.
                    error.message += &format!(", or if that is gone, add lost_key = \"{last}\"");
                    return Err(error);
                }
            }
            let endorsement = former.map(|former| Endorsement::new(&former, key.signer()).signature);
            history.push(PastSigner { key: key.signer(), endorsement });
        }
        raw.lost_key.into_iter().for_each(|lost| add_retired(history, lost));
        let least_version = raw.version.as_ref().map_or(Ok(1), |version| {
            self.check("policy.version", version, |&version| match version {
                1..=0xffff_ffff_ffff => Ok(version as u64),
                _ => Err("is out of range; use a number from 1, of up to 14 digits".into()),
            })
        })?;
        // Files of a dropped policy may lie on any disk, and must not outrank this one. Nothing tells how high their
        // versions went, but none has outrun the clock.
        let follows_a_drop = std::mem::take(&mut ids.policy_dropped) && policy.is_none();
        let clock = UNIX_EPOCH.elapsed().ok().filter(|_| follows_a_drop);
        let least_version = least_version.max(clock.map_or(0, |it| it.as_secs()));
        let spare = raw.spare_keys.iter().copied().filter(|&spare| history.iter().all(|it| it.key != spare));
        let trusted = std::iter::once(key.signer()).chain(spare).collect();
        Ok(Signing { format, sealed, key, history: history.clone(), trusted, least_version })
    }
}

impl Signing {
    /// The policy's file, for a body that has all but the version and the retired keys.
    pub fn sign(&self, version: u64, body: &str) -> String {
        let endorsement = |pair: &[PastSigner]| {
            Some(Endorsement { by: pair[0].key, signature: pair[1].endorsement.clone()? })
        };
        let mut endorsements: Vec<_> = self.history.windows(2).rev().map_while(endorsement).collect();
        endorsements.reverse();
        let retired = self.history.iter().map(|it| it.key).filter(|&key| key != self.key.signer());
        let retired = toml::Value::from(Vec::from_iter(retired.map(String::from)));
        seal(
            self.format,
            &format!("version = {version}\nretired_signers = {retired}\n{body}"),
            &endorsements,
            &self.key,
        )
    }
}
