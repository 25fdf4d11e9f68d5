//! Splits expression text into tokens.

use std::sync::LazyLock;

use crate::node::tag;

/// DynamoDB's reserved words, in upper case and sorted.
static RESERVED_WORDS: LazyLock<Vec<&str>> =
    LazyLock::new(|| include_str!("reserved_words.txt").split_ascii_whitespace().collect());

pub(super) fn is_reserved_word(word: &str) -> bool {
    let uppercase_bytes = word.bytes().map(|byte| byte.to_ascii_uppercase());
    RESERVED_WORDS.binary_search_by(|reserved| reserved.bytes().cmp(uppercase_bytes.clone())).is_ok()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TokenKind {
    /// A keyword, function name or attribute name.
    Word,
    Integer,
    NamePlaceholder,
    ValuePlaceholder,
    /// Holds the operator's node tag.
    Comparator(u8),
    /// Any other single character.
    Symbol(char),
    End,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    pub offset: usize,
}

impl<'a> Token<'a> {
    /// Reads the first token of `source` at or after `offset`.
    pub fn read_at(source: &'a str, offset: usize) -> Self {
        let rest = source[offset..].trim_ascii_start();
        let count_word_bytes = |bytes: &[u8]| bytes.iter().take_while(|&&byte| is_word_byte(byte)).count();
        let (kind, length) = match rest.as_bytes() {
            [b'#', name @ ..] if count_word_bytes(name) > 0 => (TokenKind::NamePlaceholder, 1 + count_word_bytes(name)),
            [b':', name @ ..] if count_word_bytes(name) > 0 => {
                (TokenKind::ValuePlaceholder, 1 + count_word_bytes(name))
            }
            word @ [b'a'..=b'z' | b'A'..=b'Z', ..] => (TokenKind::Word, count_word_bytes(word)),
            [b'0'..=b'9', ..] => (TokenKind::Integer, rest.bytes().take_while(u8::is_ascii_digit).count()),
            [b'<', b'>', ..] => (TokenKind::Comparator(tag::NOT_EQUAL), 2),
            [b'<', b'=', ..] => (TokenKind::Comparator(tag::LESS_OR_EQUAL), 2),
            [b'>', b'=', ..] => (TokenKind::Comparator(tag::GREATER_OR_EQUAL), 2),
            [b'<', ..] => (TokenKind::Comparator(tag::LESS), 1),
            [b'>', ..] => (TokenKind::Comparator(tag::GREATER), 1),
            [b'=', ..] => (TokenKind::Comparator(tag::EQUAL), 1),
            _ => {
                rest.chars().next().map_or((TokenKind::End, 0), |symbol| (TokenKind::Symbol(symbol), symbol.len_utf8()))
            }
        };
        Self { kind, text: &rest[..length], offset: source.len() - rest.len() }
    }

    pub fn get_end_offset(self) -> usize {
        self.offset + self.text.len()
    }

    pub fn is_keyword(self, keyword: &str) -> bool {
        self.text.eq_ignore_ascii_case(keyword)
    }
}

pub(super) fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}
