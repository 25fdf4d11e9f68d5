//! Removes secrets from the errors of the library, which reach logs and reports.

use coppicedb_backup::Location;
use object_store::Error;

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
    token.into_iter().fold(text, |text, token| text.replace(token, "REDACTED"))
}
