//! Decodes a body with `Transfer-Encoding: chunked` inside the connection's input buffer.
//!
//! Invariant: between two calls, the buffer holds the request's head, the decoded part of its body, and then the
//! input that has not been decoded, without gaps.

use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::message::{MAX_BODY_BYTES, MAX_HEADER_COUNT};
use httparse::Status;

/// The limit of one chunk's size line, and of all trailer fields together.
pub(crate) const MAX_FRAMING_BYTES: usize = 1 << 10;

/// The part of the body that the next input byte belongs to.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    SizeLine,
    Data { remaining_bytes: usize },
    DataEnd,
    Trailers,
    End,
}

pub(crate) struct ChunkedDecoder {
    head_bytes: usize,
    body_bytes: usize,
    part: Part,
}

fn create_framing_error() -> ApiError {
    let message = format!("a chunk is malformed, or its size line or trailers exceed limit_bytes={MAX_FRAMING_BYTES}");
    ApiError::new(ErrorKind::Http(400), message)
}

impl ChunkedDecoder {
    pub fn new(head_bytes: usize) -> Self {
        Self { head_bytes, body_bytes: 0, part: Part::SizeLine }
    }

    /// Removes the framing that has arrived from `input`. Returns the body's length once it is complete.
    pub fn decode_input(&mut self, input: &mut Vec<u8>) -> ApiResult<Option<usize>> {
        let mut position = self.get_body_end();
        while position < input.len() && self.part != Part::End {
            if let Part::Data { remaining_bytes } = self.part {
                let size_bytes = remaining_bytes.min(input.len() - position);
                input.copy_within(position..position + size_bytes, self.get_body_end());
                position += size_bytes;
                self.body_bytes += size_bytes;
                self.part = match remaining_bytes - size_bytes {
                    0 => Part::DataEnd,
                    remaining_bytes => Part::Data { remaining_bytes },
                };
                continue;
            }
            let framing = &input[position..input.len().min(position + MAX_FRAMING_BYTES)];
            match self.parse_framing(framing)? {
                Status::Complete((size_bytes, next_part)) if !has_bare_line_feed(&framing[..size_bytes]) => {
                    position += size_bytes;
                    self.part = next_part;
                }
                Status::Partial if framing.len() < MAX_FRAMING_BYTES => break,
                _ => return Err(create_framing_error()),
            }
        }
        input.drain(self.get_body_end()..position);
        Ok((self.part == Part::End).then_some(self.body_bytes))
    }

    fn get_body_end(&self) -> usize {
        self.head_bytes + self.body_bytes
    }

    /// Returns the length of the current part, which starts the non-empty `framing`, and the part after it.
    fn parse_framing(&self, framing: &[u8]) -> ApiResult<Status<(usize, Part)>> {
        match self.part {
            Part::SizeLine if framing[0].is_ascii_hexdigit() => match httparse::parse_chunk_size(framing) {
                Ok(Status::Complete((line_bytes, data_bytes))) => {
                    Ok(Status::Complete((line_bytes, self.start_chunk(data_bytes)?)))
                }
                Ok(Status::Partial) => Ok(Status::Partial),
                Err(_) => Err(create_framing_error()),
            },
            Part::DataEnd if framing == b"\r" => Ok(Status::Partial),
            Part::DataEnd if framing.starts_with(b"\r\n") => Ok(Status::Complete((2, Part::SizeLine))),
            Part::Trailers => match httparse::parse_headers(framing, &mut [httparse::EMPTY_HEADER; MAX_HEADER_COUNT]) {
                Ok(Status::Complete((size_bytes, _))) => Ok(Status::Complete((size_bytes, Part::End))),
                Ok(Status::Partial) => Ok(Status::Partial),
                Err(_) => Err(create_framing_error()),
            },
            _ => Err(create_framing_error()),
        }
    }

    fn start_chunk(&self, data_bytes: u64) -> ApiResult<Part> {
        if data_bytes > (MAX_BODY_BYTES - self.body_bytes) as u64 {
            let message = format!("the chunked body exceeds limit_bytes={MAX_BODY_BYTES}");
            return Err(ApiError::new(ErrorKind::Http(413), message));
        }
        Ok(if data_bytes == 0 { Part::Trailers } else { Part::Data { remaining_bytes: data_bytes as usize } })
    }
}

/// Proxies disagree about whether a line feed without a carriage return ends a line.
fn has_bare_line_feed(framing: &[u8]) -> bool {
    framing.split_inclusive(|&byte| byte == b'\n').any(|line| !line.ends_with(b"\r\n"))
}
