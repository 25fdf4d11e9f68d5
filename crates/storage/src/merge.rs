//! One step of a scan of a write buffer on top of its base.
//!
//! A step that has done its share of work returns a *pause key*: the bound between the keys that it has passed and the
//! others, as in [`KeyRange::split_at`]. A step that ends with its range, or at its visitor's request, returns none.
//!
//! Invariant: a step visits every entry among the keys that it passes. It passes some key if it starts with work left.

use std::iter::Peekable;

use coppicedb_model::{Direction, Key, KeyRange, get_next_key};

use crate::Visitor;

/// Runs one step over a non-empty range of the base, and returns its pause key.
pub(crate) type BaseScan<'a> = dyn FnMut(&KeyRange, &mut Visitor<'_>) -> Option<Key> + 'a;

/// Interleaves a buffer's entries with those of the base. An entry hides the base's entry of the same key.
pub(crate) struct Merge<'a, 'b, Entries: Iterator> {
    /// In the order of `direction`. A value of `None` is a tombstone.
    entries: Peekable<Entries>,
    direction: Direction,
    remaining_work: &'a mut usize,
    visit: &'a mut Visitor<'b>,
    has_ended: bool,
    pause_key: Option<Key>,
}

impl<'a, 'b, 'c, Entries: Iterator<Item = (&'c [u8], Option<&'c [u8]>)>> Merge<'a, 'b, Entries> {
    /// Each tombstone and each part of the base takes one unit from `remaining_work`.
    pub fn new(
        entries: Entries,
        direction: Direction,
        remaining_work: &'a mut usize,
        visit: &'a mut Visitor<'b>,
    ) -> Self {
        Self { entries: entries.peekable(), direction, remaining_work, visit, has_ended: false, pause_key: None }
    }

    /// Returns the pause key. `base_parts` are the ranges in which the base is visible.
    pub fn run(mut self, base_parts: impl Iterator<Item = KeyRange>, scan_base: &mut BaseScan<'_>) -> Option<Key> {
        let mut base_pause_key = None;
        for part in base_parts {
            base_pause_key = if *self.remaining_work == 0 {
                Some(part.get_first_bound(self.direction).clone())
            } else {
                scan_base(&part, &mut |key, value| self.visit_base_entry(key, value))
            };
            if self.has_ended || base_pause_key.is_some() {
                break;
            }
            *self.remaining_work -= 1;
        }
        let is_forward = self.direction == Direction::Forward;
        let is_passed = |key: &[u8]| base_pause_key.as_ref().is_none_or(|bound| (key < &bound[..]) == is_forward);
        while !self.has_ended
            && let Some((key, value)) = self.entries.next_if(|(key, _)| is_passed(key))
        {
            self.pass_entry(key, value);
        }
        if self.has_ended { self.pause_key } else { base_pause_key }
    }

    /// Returns whether the step continues.
    fn visit_base_entry(&mut self, base_key: &[u8], base_value: &[u8]) -> bool {
        let is_forward = self.direction == Direction::Forward;
        let is_due = |key: &[u8]| if is_forward { key <= base_key } else { key >= base_key };
        while let Some((key, value)) = self.entries.next_if(|(key, _)| is_due(key)) {
            self.pass_entry(key, value);
            if self.has_ended || key == base_key {
                return !self.has_ended;
            }
        }
        self.pass_entry(base_key, Some(base_value));
        !self.has_ended
    }

    fn pass_entry(&mut self, key: &[u8], value: Option<&[u8]>) {
        if let Some(value) = value {
            self.has_ended = !(self.visit)(key, value);
            return;
        }
        *self.remaining_work = self.remaining_work.saturating_sub(1);
        if *self.remaining_work == 0 {
            self.has_ended = true;
            self.pause_key = Some(match self.direction {
                Direction::Forward => get_next_key(key),
                Direction::Backward => Key::copy_from_slice(key),
            });
        }
    }
}
