//! Removes secrets from the errors of the library, which reach logs and reports.

use coppicedb_backup::Location;
use futures_util::StreamExt;
use object_store::Error;
use object_store::client::HttpResponse;
use std::collections::HashSet;

const REPLACEMENT: &str = "REDACTED";
/// A server can truncate a token, or escape some of its characters. Every part of at least this length is removed.
const MIN_TOKEN_PART_BYTES: usize = 8;
/// The rest of an error's body is not read.
const MAX_ERROR_BODY_BYTES: usize = 64 << 10;

fn remove_token_parts(text: &[u8], token: &[u8]) -> Vec<u8> {
    let part_bytes = token.len().clamp(1, MIN_TOKEN_PART_BYTES);
    let parts: HashSet<&[u8]> = token.windows(part_bytes).collect();
    let (mut output, mut removed_end) = (Vec::new(), None);
    for (offset, &byte) in text.iter().enumerate() {
        if text.get(offset..offset + part_bytes).is_some_and(|window| parts.contains(window)) {
            if removed_end.is_none_or(|end| end < offset) {
                output.extend(REPLACEMENT.bytes());
            }
            removed_end = Some(offset + part_bytes);
        } else if removed_end.is_none_or(|end| end <= offset) {
            output.push(byte);
        }
    }
    output
}

/// Removes the session `token` of a request from the body of its error `response`, which the library puts into its error.
/// The node's own token is known only here, because the library fetches and renews it.
pub(crate) async fn redact_response(response: HttpResponse, token: &[u8]) -> HttpResponse {
    let (head, body) = response.into_parts();
    let (mut chunks, mut content) = (body.bytes_stream(), Vec::new());
    // The status decides about a retry, so a body that cannot be read only ends early.
    while content.len() < MAX_ERROR_BODY_BYTES
        && let Some(Ok(chunk)) = chunks.next().await
    {
        content.extend_from_slice(&chunk);
    }
    HttpResponse::from_parts(head, remove_token_parts(&content, token).into())
}

fn find_element<'a>(document: &'a str, name: &str) -> Option<&'a str> {
    Some(document.split_once(&format!("<{name}>"))?.1.split_once(&format!("</{name}>"))?.0)
}

/// Keeps only the code, the message and the request id of an S3 error document. Its other elements can repeat the
/// request's headers, as text or in hexadecimal.
fn shorten_document(text: &str) -> String {
    let Some(start) = ["<?xml", "<Error"].into_iter().find_map(|tag| text.find(tag)) else { return text.into() };
    let (context, document) = text.split_at(start);
    let elements = ["Code", "Message", "RequestId"].into_iter();
    let elements = elements.filter_map(|name| Some(format!("{name}={:?}", find_element(document, name)?)));
    format!("{context}{}", Vec::from_iter(elements).join(" "))
}

/// Removes the user name and the password from each URL.
fn remove_user_information(text: &str) -> String {
    let parts = text.split("://").enumerate().map(|(index, part)| {
        let authority = part.split(['/', ' ']).next().filter(|_| index > 0).unwrap_or_default();
        authority.rfind('@').map_or(part, |offset| &part[offset + 1..])
    });
    Vec::from_iter(parts).join("://")
}

/// Returns the text of `error`, from a request to `location`.
pub(crate) fn redact_error(error: &Error, location: &Location) -> String {
    let Some(access) = &location.s3_access else { return error.to_string() };
    let text = remove_user_information(&shorten_document(&error.to_string()));
    let token = access.session_token.as_ref().filter(|token| !token.is_empty());
    token.into_iter().fold(text, |text, token| text.replace(token, REPLACEMENT))
}
