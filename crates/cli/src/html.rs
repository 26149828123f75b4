//! The frame of every HTML page that Neap's programs write.

use maud::{DOCTYPE, Markup, PreEscaped, html};

/// A page that can run no script and load nothing. `css` is trusted.
pub fn document(title: &str, css: &'static str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (title) }
                style { (PreEscaped(css)) }
            }
            body { (body) }
        }
    };
    page.into_string()
}
