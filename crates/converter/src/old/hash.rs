//! RocksDB's `Hash64`, with which tables sum their keys. It is a preview version of XXH3 that no library has.

const PRIME32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
const PRIME64: [u64; 5] =
    [0x9e37_79b1_85eb_ca87, 0xc2b2_ae3d_27d4_eb4f, 0x1656_67b1_9e37_79f9, 0x85eb_ca77_c2b2_ae63, 0x27d4_eb2f_1656_67c5];
const STRIPE_BYTES: usize = 64;
const BLOCK_BYTES: usize = 16 * STRIPE_BYTES;
const SECRET: [u8; 192] = [
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c, 0xde, 0xd4, 0x6d,
    0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f, 0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0,
    0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21, 0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0,
    0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c, 0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65, 0x8b,
    0x1b, 0x53, 0x2e, 0xa3, 0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19, 0xef, 0x46, 0xa9, 0xde, 0xac,
    0xd8, 0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d, 0x8a, 0x51,
    0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64, 0xea, 0xc5, 0xac, 0x83, 0x34,
    0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb, 0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49,
    0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e, 0x2b, 0x16, 0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8,
    0xd1, 0x7a, 0xd0, 0x31, 0xce, 0x45, 0xcb, 0x3a, 0x8f, 0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b,
    0x40, 0x7e,
];

fn read_u32(data: &[u8], offset: usize) -> u64 {
    u32::from_le_bytes(*data[offset..].first_chunk().expect("the offset is within the data")).into()
}

fn read_u64(data: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*data[offset..].first_chunk().expect("the offset is within the data"))
}

fn fold_product(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

fn spread_bits(hash: u64) -> u64 {
    let hash = (hash ^ hash >> 37).wrapping_mul(PRIME64[2]);
    hash ^ hash >> 32
}

/// Mixes the 16 bytes at `offset` of `data` with those at `secret_offset`.
fn mix_words(data: &[u8], offset: usize, secret_offset: usize) -> u64 {
    let [low, high] = [0, 8].map(|index| read_u64(data, offset + index) ^ read_u64(&SECRET, secret_offset + index));
    fold_product(low, high)
}

/// Returns the hash of `data`.
pub fn compute_hash(data: &[u8]) -> u64 {
    let length = data.len();
    let initial_sum = (length as u64).wrapping_mul(PRIME64[0]);
    let add_words = |sum: u64, (offset, secret_offset)| sum.wrapping_add(mix_words(data, offset, secret_offset));
    spread_bits(match length {
        0 => return fold_product(read_u64(&SECRET, 0), PRIME64[1]),
        1..=3 => {
            let combined = u32::from_le_bytes([data[0], data[length / 2], data[length - 1], length as u8]);
            (u64::from(combined) ^ read_u32(&SECRET, 0)).wrapping_mul(PRIME64[0])
        }
        4..=8 => {
            let keyed = (read_u32(data, 0) | read_u32(data, length - 4) << 32) ^ read_u64(&SECRET, 0);
            let mixed = (keyed ^ keyed >> 51).wrapping_mul(PRIME32[0]).wrapping_add(length as u64);
            (mixed ^ mixed >> 47).wrapping_mul(PRIME64[1])
        }
        9..=16 => {
            let low = read_u64(data, 0) ^ read_u64(&SECRET, 0);
            let high = read_u64(data, length - 8) ^ read_u64(&SECRET, 8);
            [low, high, fold_product(low, high)].into_iter().fold(length as u64, u64::wrapping_add)
        }
        17..=128 => (0..length.div_ceil(32))
            .flat_map(|index| [(16 * index, 32 * index), (length - 16 * (index + 1), 32 * index + 16)])
            .fold(initial_sum, add_words),
        129..=240 => {
            let sum = spread_bits((0..8).map(|index| (16 * index, 16 * index)).fold(initial_sum, add_words));
            let offsets = (8..length / 16).map(|index| (16 * index, 16 * (index - 8) + 3));
            offsets.chain([(length - 16, 119)]).fold(sum, add_words)
        }
        _ => {
            let lanes = accumulate_lanes(data).map(u64::to_le_bytes);
            let mixed_pairs = (0..4).map(|index| mix_words(lanes.as_flattened(), 16 * index, 11 + 16 * index));
            mixed_pairs.fold(initial_sum, u64::wrapping_add)
        }
    })
}

fn accumulate_lanes(data: &[u8]) -> [u64; 8] {
    let mut lanes = [PRIME32[2], PRIME64[0], PRIME64[1], PRIME64[2], PRIME64[3], PRIME32[1], PRIME64[4], PRIME32[0]];
    let add_stripe = |lanes: &mut [u64; 8], stripe: &[u8], secret_offset: usize| {
        for (index, lane) in lanes.iter_mut().enumerate() {
            let word = read_u64(stripe, 8 * index);
            let keyed = word ^ read_u64(&SECRET, secret_offset + 8 * index);
            *lane = lane.wrapping_add(word).wrapping_add((keyed & 0xffff_ffff) * (keyed >> 32));
        }
    };
    for block in data.chunks(BLOCK_BYTES) {
        for (index, stripe) in block.as_chunks::<STRIPE_BYTES>().0.iter().enumerate() {
            add_stripe(&mut lanes, stripe, 8 * index);
        }
        for (index, lane) in lanes.iter_mut().enumerate().filter(|_| block.len() == BLOCK_BYTES) {
            *lane = (*lane ^ *lane >> 47 ^ read_u64(&SECRET, 128 + 8 * index)).wrapping_mul(PRIME32[0]);
        }
    }
    if !data.len().is_multiple_of(STRIPE_BYTES) {
        add_stripe(&mut lanes, &data[data.len() - STRIPE_BYTES..], 121);
    }
    lanes
}
