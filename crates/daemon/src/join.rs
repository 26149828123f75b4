//! `neap join`: makes a server's key, asks a gateway for a seat, and writes the configuration. It keeps nothing of the token.
//!
//! Each try has a new key, so no two servers share one, even if their image was made after a try that failed. It first gives up
//! any seat of the last try's key, whose pass it finds in a file that stays until a try has succeeded.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use jiff::Timestamp;
use neap_api::text::Plain;
use neap_cli::io::print;
use neap_config::keys::{PrivateKey, hide_keys, keygen};
use neap_config::{Config, Settings, disk, node_name};
use neap_core::{Span, Time};
use neap_node::{Joining, SeatEnd};
use neap_pool::{Applicant, Bearings, Pass, Refusal, Seat, Token};
use nix::unistd::User;
use toml::{Table, Value};
use zeroize::Zeroizing;

use crate::member;
use crate::visiting::VisitSocket;

const PATIENCE: Span = Span::secs(15);
const MOST_BYTES: usize = 1 << 16;
/// The lines around what this command writes. All else in the file is the operator's, and stays.
const FIRST_LINE: &str = "# Written by `neap join`. Put your own settings below these lines.\n";
const LAST_LINE: &str = "# End of what `neap join` wrote.\n";
/// The package's unit runs as this user, by the configuration in this directory.
const PACKAGE: (&str, &str) = ("neap", "/etc/neap");

#[derive(clap::Args)]
pub struct Args {
    /// The file with the token that `neap invite` printed, or - for standard input
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// This server's name, which no other node may have
    #[arg(long)]
    name: String,
    /// The configuration to write; the key goes beside it. Settings that it already has are kept
    #[arg(long, value_name = "FILE", default_value = "/etc/neap/neap.toml")]
    config: PathBuf,
    /// Where the daemon is to keep its state [default: /var/lib/neap]
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,
}

pub fn join(args: &Args) -> anyhow::Result<()> {
    let token = read_token(&args.token_file)?;
    let name =
        node_name(&args.name).map_err(|why| anyhow!("--name: `{}` {why}", Plain(&hide_keys(&args.name))))?;
    let (own, former_pass) = own_settings(args)?;
    let [key_file, try_file] = ["key", "joining"].map(|it| args.config.with_extension(it));
    ensure!(
        ![&key_file, &try_file].contains(&&args.config),
        "--config: the key needs that name; end it in .toml"
    );
    let text = |seat: &str| file_text(&name, seat, &key_file, &token.bearings) + &own;
    let mut gateways = Gateways::new(Config::parse(&args.config, &text(""))?, &token)?;
    let pass_for = |key: &PrivateKey| token.pass(&name, key.public).expect("the name has been checked");
    let last_try = fs::read(&try_file).ok().and_then(|it| Pass::decode(&it));
    let former_key = PrivateKey::load(&key_file).ok();
    let former_pass = last_try
        .into_iter()
        .chain(former_pass)
        .find(|pass| former_key.as_ref().is_some_and(|it| it.public == pass.key));
    if let Some(key) = former_key {
        gateways.give_up(former_pass.clone().unwrap_or_else(|| pass_for(&key)), key)?;
    }
    let key = make_key(&key_file, former_pass.is_some())?;
    let pass = pass_for(&key);
    neap_sys::disk::replace(&try_file, pass.bytes())
        .with_context(|| format!("cannot write {}", try_file.display()))?;
    let seat = gateways.ask_for_seat(pass, key)?;
    disk::replace_among_others(&[(
        args.config.canonicalize().unwrap_or(args.config.clone()),
        &text(&seat.text()),
    )])?;
    // The daemon's user must be able to read it, whatever the umask. It has no secret.
    fs::set_permissions(&args.config, Permissions::from_mode(0o644))
        .and_then(|()| neap_sys::disk::settle(&args.config))
        .with_context(|| format!("cannot write {}", args.config.display()))?;
    let _ = fs::remove_file(&try_file);
    let (name, pool) = (Plain(&name), Plain(&token.invitation.pool));
    print(&format!(
        "{name} has joined {pool} with the id {}; start the daemon with {}",
        seat.id,
        args.config.display()
    ))
}

/// A key that is there, and that this command `has_made`, is replaced. Any other is kept under another name.
fn make_key(file: &Path, has_made: bool) -> anyhow::Result<PrivateKey> {
    if file.symlink_metadata().is_ok() {
        let mut names = (1..).map(|number| file.with_added_extension(format!("former-{number}")));
        let aside = names.find(|it| it.symlink_metadata().is_err()).expect("the numbers do not run out");
        let outcome = if has_made { fs::remove_file(file) } else { fs::rename(file, aside) };
        outcome.with_context(|| format!("cannot replace {}", file.display()))?;
    }
    keygen(file)?;
    let is_the_packages = path::absolute(file).is_ok_and(|it| it.starts_with(PACKAGE.1));
    if let Some(user) = User::from_name(PACKAGE.0)?.filter(|_| is_the_packages) {
        chown(file, Some(user.uid.as_raw()), None)
            .and_then(|()| neap_sys::disk::settle(file))
            .with_context(|| format!("cannot give {} to the user {}", file.display(), PACKAGE.0))?;
    }
    PrivateKey::load(file).map_err(|why| anyhow!("{} {why}", file.display()))
}

fn read_token(file: &Path) -> anyhow::Result<Token> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MOST_BYTES + 1));
    let source: io::Result<Box<dyn Read>> = match file == Path::new("-") {
        true => Ok(Box::new(io::stdin())),
        false => File::open(file).map(|it| Box::new(it) as _),
    };
    let file = file.display();
    source
        .and_then(|it| it.take(MOST_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {file}"))?;
    ensure!(bytes.len() <= MOST_BYTES, "{file} is too long for a token; is it the right file?");
    Token::read(&bytes).map_err(|why| anyhow!("{file} {why}"))
}

/// What is to stay of the file that is there, and its pass if it is of a member which has left. Fails if it is another node's.
fn own_settings(Args { config: file, state_dir, .. }: &Args) -> anyhow::Result<(String, Option<Pass>)> {
    let mut text = match fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text.with_context(|| format!("cannot read {}", file.display()))?,
    };
    let last = Config::parse(file, &text).ok().and_then(|it| member::last_seat(&it));
    if let Some((seat, _)) = last.as_ref().filter(|it| it.1 != Some(SeatEnd::Left)) {
        let (name, pool) = (Plain(&seat.pass.name), Plain(&seat.pass.invitation.pool));
        bail!(
            "this server has already joined {pool} as {name}, and nothing was changed; to join anew, run `neap leave` first, or \
             delete {} and its key",
            file.display()
        );
    }
    if let Some((before, (_, after))) =
        text.split_once(FIRST_LINE).and_then(|it| Some((it.0, it.1.split_once(LAST_LINE)?)))
    {
        text = [before, after].concat();
    }
    let mut text = text.trim_start_matches('\u{feff}').to_owned();
    let keys: Table =
        text.parse().map_err(|_| anyhow!("{} is no configuration; move it away", file.display()))?;
    let ours =
        ["name", "id", "seat", "seed", "peer", "policy_keys", "private_key_file", "sealed", "seed_ranges"];
    if let Some(key) = ours.into_iter().find(|&it| keys.contains_key(it)) {
        bail!(
            "{} already has `{key}`, so it is another node's, and nothing was changed; move it away",
            file.display()
        );
    }
    if let Some(dir) = state_dir {
        let dir = path::absolute(dir).ok().and_then(|it| it.into_os_string().into_string().ok());
        let is_state_dir = |line: &&str| line.parse::<Table>().is_ok_and(|it| it.contains_key("state_dir"));
        let others = String::from_iter(text.split_inclusive('\n').filter(|it| !is_state_dir(it)));
        text = format!(
            "state_dir = {}\n{others}",
            Value::from(dir.context("--state-dir: name a directory, in UTF-8")?)
        );
    }
    Ok((text, last.map(|it| it.0.pass)))
}

/// It has no [table], so that any key may follow.
fn file_text(name: &str, seat: &str, key_file: &Path, bearings: &Bearings) -> String {
    let seed = |(endpoint, key): &(String, _)| {
        Table::from_iter([
            ("endpoint".into(), endpoint.as_str().into()),
            ("public_key".into(), String::from(*key).into()),
        ])
    };
    let keys: [(_, Value); _] = [
        ("name", name.into()),
        ("private_key_file", key_file.file_name().unwrap_or_default().to_string_lossy().as_ref().into()),
        ("policy_keys", Vec::from_iter(bearings.policy_keys.iter().map(ToString::to_string)).into()),
        ("sealed", bearings.sealed.into()),
        ("seed_ranges", Vec::from_iter(bearings.ranges.iter().map(ToString::to_string)).into()),
        ("seed", Vec::from_iter(bearings.seeds.iter().map(seed)).into()),
        ("seat", seat.into()),
    ];
    format!(
        "{FIRST_LINE}{}{LAST_LINE}",
        String::from_iter(keys.map(|(key, value)| format!("{key} = {value}\n")))
    )
}

/// The gateways that a token names, and how long they are waited for.
struct Gateways<'a> {
    config: Config,
    token: &'a Token,
    socket: VisitSocket,
    end: Time,
}

impl<'a> Gateways<'a> {
    fn new(config: Config, token: &'a Token) -> io::Result<Self> {
        Ok(Self { config, token, socket: VisitSocket::bind(0)?, end: neap_sys::now() + PATIENCE })
    }

    fn give_up(&mut self, pass: Pass, key: PrivateKey) -> anyhow::Result<()> {
        self.call(key, Applicant::giving_up(pass), |it| {
            it.has_given_up(neap_sys::now()).then_some(Ok(())).or(it.outcome.clone().map(|it| it.map(drop)))
        })
    }

    fn ask_for_seat(&mut self, pass: Pass, key: PrivateKey) -> anyhow::Result<Arc<Seat>> {
        self.call(key, Applicant::new(pass), |it| it.outcome.clone())
    }

    /// Goes on until the `outcome` is a success or a refusal that lasts.
    fn call<T>(
        &mut self,
        key: PrivateKey,
        applicant: Applicant,
        outcome: impl Fn(&Joining) -> Option<Result<T, Refusal>>,
    ) -> anyhow::Result<T> {
        let mut joining = Joining::new(Settings::new(self.config.clone(), None), key, applicant, false);
        joining.advance(neap_sys::now());
        loop {
            self.socket.advance(&mut joining);
            match outcome(&joining).transpose() {
                Ok(Some(result)) => return Ok(result),
                Err(why) if !why.is_passing() => return Err(self.failure(Some(why))),
                outcome if neap_sys::now() >= self.end => return Err(self.failure(outcome.err())),
                _ => {}
            }
        }
    }

    /// Only a gateway decides whether a token has expired, as this host's clock may be wrong.
    fn failure(&self, refusal: Option<Refusal>) -> anyhow::Error {
        let (name, invitation) = (Plain(&self.config.name), &self.token.invitation);
        let seeds = Vec::from_iter(self.config.seeds.iter().flatten().map(|it| it.endpoint.to_string()));
        let mut why = refusal.map_or_else(
            || {
                format!(
                    "no gateway answers at {}; either none runs, or UDP does not get there, or the token is another fleet's",
                    seeds.join(", ")
                )
            },
            |it| it.to_string(),
        );
        if refusal.is_none() && Timestamp::now() >= invitation.expires {
            why += &format!(". By this host's clock the token has expired, at {:.0}", invitation.expires);
        }
        anyhow!("{name} cannot join {}: {why}", Plain(&invitation.pool))
    }
}
