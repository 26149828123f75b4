//! A token is a secret, and a server's start-up script has its output logged. So no command repeats one. No daemon runs here.

use std::fs;
use std::path::Path;
use std::process::Command;

const SECRET: &str = "c2VjcmV0";

/// It is as long as a real one.
fn token() -> String {
    format!("neap_token_{}", SECRET.repeat(50))
}

/// All that the command prints as it fails. `TOKEN` stands for the token.
fn complaint(directory: &Path, socket: &str, line: &str) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_neap"))
        .args(line.split(' ').map(|word| word.replace("TOKEN", &token())))
        .env("NEAP_SOCKET", socket.replace("TOKEN", &token()))
        .current_dir(directory)
        .output()
        .unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success(), "neap {line} succeeds: {said}");
    said
}

#[test]
fn a_token_is_refused_unquoted_wherever_it_stands_on_the_command_line() {
    let directory = tempfile::tempdir().unwrap();
    for (socket, line) in [
        ("none", "check --config TOKEN"),
        ("none", "check --config=/etc/TOKEN"),
        ("none", "join --name a --token-file TOKEN"),
        ("none", "join --name a TOKEN"),
        ("none", "keygen TOKEN"),
        ("none", "fleet TOKEN --out configs"),
        ("none", "apply TOKEN"),
        ("none", "status --socket TOKEN"),
        ("none", "TOKEN"),
        ("TOKEN", "status"),
    ] {
        let said = complaint(directory.path(), socket, line);
        assert!(said.contains("a token is a secret") && !said.contains(SECRET), "neap {line}: {said}");
    }
}

#[test]
fn a_tokens_file_is_not_quoted_where_it_is_given_for_another() {
    let directory = tempfile::tempdir().unwrap();
    for text in [token(), format!("TOKEN={}", token()), format!("token = '{}'", token())] {
        // The file's own name may begin like a token.
        fs::write(directory.path().join("neap_token_web"), text).unwrap();
        for line in [
            "check --config neap_token_web",
            "fleet neap_token_web --out configs",
            "invite neap_token_web --pool web",
            "keygen neap_token_web",
            "keygen --signing neap_token_web",
            "join --name a --config a.toml --token-file neap_token_web",
        ] {
            let said = complaint(directory.path(), "none", line);
            assert!(said.contains("neap_token_web") && !said.contains(SECRET), "neap {line}: {said}");
        }
    }
}
