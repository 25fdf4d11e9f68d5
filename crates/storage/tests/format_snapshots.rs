//! Compares the serialized types in the sources of all crates with the snapshots in `formats/`.
//!
//! postcard writes no names, so the order and the types of fields and variants are the format. A snapshot has one line
//! for each struct, variant and type alias. It names no module, so a type can move.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use coppicedb_storage::LATEST_FORMAT_VERSION;
use quote::ToTokens;
use syn::{Attribute, Fields, Item};

const FIRST_SNAPSHOT_VERSION: u32 = 9;
/// Their types are the JSON of clients and tools. One counts only if a format refers to it.
const CLIENT_DIRECTORIES: [&str; 4] = ["api", "coppicedb", "object-store", "controller/src/admin"];
/// No crate that defines a format depends on these, so a type of theirs can only share the name of a format.
const TOOL_DIRECTORIES: [&str; 2] = ["sim", "workload"];
/// The lines that the released snapshot of version 9 has only because of such shared names.
const TOOL_LINES: &str = include_str!("formats/tool-types-in-version-9.txt");

struct Definition {
    name: String,
    lines: Vec<String>,
    is_format: bool,
}

/// Returns the tokens without the modules in their paths.
fn format_tokens(tokens: &impl ToTokens) -> String {
    let text = tokens.to_token_stream().to_string();
    let mut words = Vec::new();
    for word in text.split(' ') {
        if word == "::" {
            words.pop();
        } else {
            words.push(word);
        }
    }
    words.concat().replace(',', ", ")
}

fn format_attributes(attributes: &[Attribute], name: &str) -> String {
    let attributes = attributes.iter().filter(|attribute| attribute.path().is_ident(name));
    attributes.map(|attribute| format_tokens(attribute) + " ").collect()
}

fn format_fields(fields: &Fields) -> String {
    let fields = fields.iter().map(|field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        format!("{}{name}{}", format_attributes(&field.attrs, "serde"), format_tokens(&field.ty))
    });
    let fields: Vec<_> = fields.filter(|field| !field.starts_with("#[serde(skip)]")).collect();
    format!("({})", fields.join(", "))
}

fn is_serialized(attributes: &[Attribute]) -> bool {
    format_attributes(attributes, "derive").to_lowercase().contains("serialize")
}

/// Only tests build such code.
fn is_conditional(attributes: &[Attribute]) -> bool {
    !format_attributes(attributes, "cfg").is_empty()
}

fn collect_definitions(items: &[Item], is_format: bool, definitions: &mut Vec<Definition>) {
    for item in items {
        let (name, lines, is_format) = match item {
            Item::Struct(item) if is_serialized(&item.attrs) => {
                let line = format!("{}{}", format_attributes(&item.attrs, "serde"), format_fields(&item.fields));
                (&item.ident, vec![line], is_format)
            }
            Item::Enum(item) if is_serialized(&item.attrs) => {
                let variants = item.variants.iter().filter(|variant| !is_conditional(&variant.attrs));
                let lines = variants.enumerate().map(|(index, variant)| {
                    let attributes = format_attributes(&[&item.attrs[..], &variant.attrs].concat(), "serde");
                    format!("{index:02} {attributes}{}{}", variant.ident, format_fields(&variant.fields))
                });
                (&item.ident, lines.collect(), is_format)
            }
            Item::Type(item) => (&item.ident, vec![format!("= {}", format_tokens(&item.ty))], false),
            Item::Mod(module) if !is_conditional(&module.attrs) => {
                module.content.iter().for_each(|(_, items)| collect_definitions(items, is_format, definitions));
                continue;
            }
            _ => continue,
        };
        let lines = lines.iter().map(|line| format!("{name} {line}")).collect();
        definitions.push(Definition { name: name.to_string(), lines, is_format });
    }
}

/// Returns the lines of the formats, and of the definitions that those refer to.
fn list_format_lines(mut definitions: Vec<Definition>) -> BTreeSet<String> {
    let mut lines = BTreeSet::<String>::new();
    loop {
        let words = lines.iter().flat_map(|line| line.split(|character: char| !character.is_alphanumeric()));
        let words: BTreeSet<_> = words.collect();
        let is_used = |definition: &mut Definition| definition.is_format || words.contains(&*definition.name);
        let new_lines: Vec<_> = definitions.extract_if(.., is_used).flat_map(|definition| definition.lines).collect();
        if new_lines.is_empty() {
            return lines;
        }
        lines.extend(new_lines);
    }
}

fn describe_source(source: &str) -> BTreeSet<String> {
    let mut definitions = Vec::new();
    collect_definitions(&syn::parse_file(source).unwrap().items, true, &mut definitions);
    list_format_lines(definitions)
}

fn describe_crates() -> BTreeSet<String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let mut definitions = Vec::new();
    for path in glob::glob(&format!("{}/*/src/**/*.rs", glob::Pattern::escape(crates.to_str().unwrap()))).unwrap() {
        let path = path.unwrap();
        let is_below = |directory: &&str| path.starts_with(crates.join(directory));
        if TOOL_DIRECTORIES.iter().any(is_below) {
            continue;
        }
        let is_format = !CLIENT_DIRECTORIES.iter().any(is_below);
        let file = syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap();
        collect_definitions(&file.items, is_format, &mut definitions);
    }
    list_format_lines(definitions)
}

fn build_snapshot_path(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/version-{version}.txt"))
}

fn read_snapshot(version: u32) -> BTreeSet<String> {
    let text = fs::read_to_string(build_snapshot_path(version)).expect("`make format-snapshot` writes the snapshot");
    text.lines().filter(|&line| !TOOL_LINES.lines().any(|tool_line| tool_line == line)).map(String::from).collect()
}

#[test]
fn test_serialized_types_equal_the_latest_snapshot_and_extend_the_earlier_ones() {
    let lines = describe_crates();
    if std::env::var_os("COPPICE_TEST_WRITE_SNAPSHOT").is_some() {
        let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
        fs::write(build_snapshot_path(LATEST_FORMAT_VERSION), text).unwrap();
    }
    for version in FIRST_SNAPSHOT_VERSION..=LATEST_FORMAT_VERSION {
        let changed_lines: Vec<_> = read_snapshot(version).difference(&lines).cloned().collect();
        assert!(changed_lines.is_empty(), "format version={version} has changed; it had {changed_lines:#?}");
    }
    let new_lines: Vec<_> = lines.difference(&read_snapshot(LATEST_FORMAT_VERSION)).cloned().collect();
    assert!(new_lines.is_empty(), "see docs/internals/formats.md before you add {new_lines:#?}");
}

#[test]
fn test_only_an_appended_variant_extends_a_snapshot() {
    let source = "type Id = u32; #[derive(Serialize)] enum Record { Put { id: Id, size: a::Size }, Delete(Id), }";
    let snapshot = describe_source(source);
    for (search, replacement, is_compatible) in [
        ("Delete(Id),", "Delete(Id), Move,", true),
        ("a::Size", "b::Size", true),
        ("{ Put", "{ /** A comment. */ Put", true),
        ("Delete(Id),", "Move, Delete(Id),", false),
        ("Delete(Id),", "", false),
        ("a::Size }", "a::Size, is_new: bool }", false),
        ("id: Id, size: a::Size", "size: a::Size, id: Id", false),
        ("id: Id", r#"#[serde(with = "fixint")] id: Id"#, false),
        ("u32", "u8", false),
    ] {
        let lines = describe_source(&source.replace(search, replacement));
        assert_eq!(snapshot.is_subset(&lines), is_compatible, "replacement={replacement}");
    }
}
