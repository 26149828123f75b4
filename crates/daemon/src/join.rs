//! `neap join`: makes a server's key, asks a gateway for a seat, and writes the configuration. It keeps nothing of the token.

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
use neap_core::Span;
use neap_node::{Joining, SeatEnd};
use neap_pool::{Applicant, Bearings, Pass, Seat, Token};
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
    let (own, has_left) = own_settings(args)?;
    let expires = token.invitation.expires;
    ensure!(
        Timestamp::now() < expires,
        "the token has expired, at {expires:.0}; make a new one with `neap invite`"
    );
    let key_file = args.config.with_extension("key");
    ensure!(key_file != args.config, "--config: the key needs that name; end it in .toml");
    let text = |seat: &str| file_text(&name, seat, &key_file, &token.bearings) + &own;
    let draft = Config::parse(&args.config, &text(""))?;
    if has_left {
        let _ = fs::remove_file(&key_file);
    }
    // The key outlasts a command that was cut short, so that the next is given the same seat.
    let public = keygen(&key_file)?;
    if let Some(user) = User::from_name(PACKAGE.0)?
        .filter(|_| path::absolute(&key_file).is_ok_and(|it| it.starts_with(PACKAGE.1)))
    {
        chown(&key_file, Some(user.uid.as_raw()), None)
            .with_context(|| format!("cannot give {} to the user {}", key_file.display(), PACKAGE.0))?;
    }
    let key = PrivateKey::load(&key_file).map_err(|why| anyhow!("{} {why}", key_file.display()))?;
    let seat = ask(&draft, key, token.pass(&name, public).expect("the name has been checked"))?;
    disk::replace_among_others(&[(
        args.config.canonicalize().unwrap_or(args.config.clone()),
        &text(&seat.text()),
    )])?;
    // The daemon's user must be able to read it, whatever the umask. It has no secret.
    fs::set_permissions(&args.config, Permissions::from_mode(0o644))?;
    let (name, pool) = (Plain(&name), Plain(&token.invitation.pool));
    print(&format!(
        "{name} has joined {pool} with the id {}; start the daemon with {}",
        seat.id,
        args.config.display()
    ))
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

/// What is to stay of the file that is there, and whether that is of a member which has left. Fails if it is another node's.
fn own_settings(Args { config: file, state_dir, .. }: &Args) -> anyhow::Result<(String, bool)> {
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
    Ok((text, last.is_some()))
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

fn ask(config: &Config, key: PrivateKey, pass: Pass) -> anyhow::Result<Arc<Seat>> {
    let (name, pool) = (Plain(&config.name), Plain(&pass.invitation.pool).to_string());
    let mut joining = Joining::new(Settings::new(config.clone(), None), key, Applicant::new(pass), false);
    let (mut socket, end) = (VisitSocket::bind(0)?, neap_sys::now() + PATIENCE);
    joining.advance(neap_sys::now());
    let refusal = loop {
        socket.advance(&mut joining);
        match joining.outcome.clone().transpose() {
            Ok(Some(seat)) => return Ok(seat),
            Err(why) if !why.is_passing() => break Some(why),
            outcome if neap_sys::now() >= end => break outcome.err(),
            _ => {}
        }
    };
    let seeds = Vec::from_iter(config.seeds.iter().flatten().map(|it| it.endpoint.to_string()));
    let silence = format!(
        "no gateway answers at {}; either none runs, or UDP does not get there, or the token is another fleet's",
        seeds.join(", ")
    );
    bail!("{name} cannot join {pool}: {}", refusal.map_or(silence, |it| it.to_string()))
}
