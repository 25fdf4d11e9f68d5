//! The files of the web console, which are compiled into the binary.
//!
//! Invariant: they hold no cluster data, so they need no signature. The Content-Security-Policy lets the page load only
//! these files and call only its own node, forbids framing, and makes the browser refuse to parse any string as HTML.

use coppicedb_api::OtherResponse;

const HEADERS: &[(&str, &str)] = &[
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
         trusted-types 'none'",
    ),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-cache"),
];

macro_rules! embed_files {
    ($($name:literal),+ $(,)?) => {
        &[$(($name, include_str!(concat!("../../console/", $name)))),+]
    };
}

const FILES: &[(&str, &str)] = embed_files![
    "index.html",
    "console.css",
    "icon.svg",
    "activity.js",
    "api.js",
    "backup.js",
    "cluster.js",
    "dom.js",
    "format.js",
    "heat_map.js",
    "history.js",
    "hot_keys.js",
    "main.js",
    "sha256.js",
    "sigv4.js",
    "staleness.js",
    "tree.js",
];

/// Returns the response for `path`, if it names a file of the console.
pub fn find_file(path: &str) -> Option<OtherResponse> {
    let name = if matches!(path, "/console" | "/console/") { "index.html" } else { path.strip_prefix("/console/")? };
    let (_, content) = FILES.iter().find(|(file_name, _)| *file_name == name)?;
    let content_type = match name.rsplit_once('.')?.1 {
        "html" => "text/html; charset=utf-8",
        "css" => "text/css; charset=utf-8",
        "svg" => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some(OtherResponse { status: 200, content_type, headers: HEADERS, body: content.as_bytes().into() })
}
