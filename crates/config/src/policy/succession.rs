//! When one policy may take the place of another. Revocations and retired keys must never be lost by that.

use super::contents::Policy;
use super::signer::Signer;

impl Policy {
    /// Fails unless a node that trusts these keys may put this in the place of the policy that it holds.
    pub fn check_succeeds(&self, held: Option<&Self>, trusted: &[Signer]) -> Result<(), String> {
        let (version, signer) = (self.version, self.signer());
        if !self.is_vouched_for_by(trusted) {
            return Err(format!(
                "it is signed by {signer}, which is neither in `policy_keys` nor endorsed by one there"
            ));
        }
        let Some(held) = held.filter(|&held| held != self && !self.overrules(held, trusted)) else {
            return Ok(());
        };
        if version <= held.version && !held.is_vouched_for_by(trusted) && self.has_unretired(trusted, held) {
            Err(format!(
                "it does not replace the key that signed version {}, which is in force; if that key is gone, add \
                 lost_key = \"{}\" under [policy], and run `neap fleet` again",
                held.version,
                held.signer()
            ))
        } else if version < held.version {
            Err(format!("its version {version} is older than version {}, which is in force", held.version))
        } else if !self.has_unretired(&[trusted, &[held.signer()]].concat(), held) {
            Err(format!("it is signed by {signer}, and that key has been replaced by {}", held.signer()))
        } else if version == held.version {
            Err(format!(
                "there are two different policies of version {version}: this is {:016x}, and {:016x} is in force",
                self.digest, held.digest
            ))
        } else {
            self.check_overlooks_nothing(held)?;
            self.check_revives_no_key(held, trusted)
        }
    }

    /// Whether one of the keys vouches for it, without the help of any that `held` has retired.
    fn has_unretired(&self, keys: &[Signer], held: &Self) -> bool {
        self.signers.iter().rev().take_while(|it| !held.retired.contains(it)).any(|it| keys.contains(it))
    }

    /// Whether both this policy and the node's file have turned away from the keys behind `held`. That is the way back
    /// from a stolen signing key, whatever its thief has signed. An old file or policy cannot know of a later key.
    fn overrules(&self, held: &Self, trusted: &[Signer]) -> bool {
        !held.is_vouched_for_by(trusted)
            && held.is_vouched_for_by(&self.retired)
            && self.has_unretired(trusted, held)
    }

    /// A node knows of retired keys only from the policy that it holds, and its file may still list them.
    fn check_revives_no_key(&self, held: &Self, trusted: &[Signer]) -> Result<(), String> {
        let replaced =
            Some(held.signer()).filter(|&it| it != self.signer() && held.is_vouched_for_by(trusted));
        match held.retired.iter().copied().chain(replaced).find(|key| !self.retired.contains(key)) {
            None => Ok(()),
            Some(key) => Err(format!(
                "it would leave the former signing key {key} valid; copy version {} from the node's `state_dir` over \
                 `fleet.policy`, and run `neap fleet` with a `version` above {} under [policy]",
                held.version, self.version
            )),
        }
    }
}
