//! The text form of a sorted set's scores, with Valkey's rules.

use std::io::Write;

use smallvec::SmallVec;

/// Valkey prints integers up to this magnitude with all their digits.
const MAX_EXACT_INTEGER: f64 = (1_u64 << 62) as f64;

/// Parses an end of a score range, which may overflow or underflow. The result is not NaN.
#[inline]
pub(crate) fn parse_score_bound(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|score: &f64| !score.is_nan())
}

/// Like [`parse_score_bound`], but refuses overflow, and underflow to zero.
#[inline]
pub fn parse_score(text: &[u8]) -> Option<f64> {
    let mut significand = text.iter().take_while(|byte| !matches!(byte, b'e' | b'E'));
    parse_score_bound(text).filter(|score| {
        (score.is_finite() && *score != 0.0) || !significand.any(|byte| matches!(byte, b'1'..=b'9'))
    })
}

/// Returns the shortest digits that parse to `score`.
pub fn format_score(score: f64) -> SmallVec<[u8; 32]> {
    if score.abs() <= MAX_EXACT_INTEGER && score == score as i64 as f64 {
        return itoa::Buffer::new().format(score as i64).as_bytes().into();
    } else if score.is_nan() {
        return SmallVec::from_slice(b"nan");
    }
    let mut text = SmallVec::from_slice(if score < 0.0 { b"-" } else { b"" });
    if score.is_infinite() {
        text.extend_from_slice(b"inf");
        return text;
    }
    let mut buffer = std::io::Cursor::new([0; 32]);
    write!(buffer, "{:e}", score.abs()).expect("the buffer holds any f64");
    let (significand, exponent) = str::from_utf8(&buffer.get_ref()[..buffer.position() as usize])
        .ok()
        .and_then(|scientific| scientific.split_once('e'))
        .and_then(|(digits, exponent)| Some((digits.as_bytes(), exponent.parse::<i32>().ok()?)))
        .expect("the text is in scientific notation");
    let digits = significand.iter().copied().filter(u8::is_ascii_digit);
    let digit_count = digits.clone().count() as i32;
    let repeat_zero = |count: i32| std::iter::repeat_n(b'0', count.max(0) as usize);
    // The power of ten of the last digit.
    let scale = exponent + 1 - digit_count;
    if (0..8).contains(&scale) {
        text.extend(digits.chain(repeat_zero(scale)));
    } else if scale < 0 && (scale > -7 || exponent.abs() < 4) {
        text.extend(repeat_zero(-exponent).chain(digits));
        text.insert(text.len() - scale.unsigned_abs() as usize, b'.');
    } else {
        text.extend_from_slice(significand);
        text.extend_from_slice(if exponent < 0 { b"e" } else { b"e+" });
        text.extend_from_slice(itoa::Buffer::new().format(exponent).as_bytes());
    }
    text
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn long_scores_have_the_form_that_valkey_prints() {
        let texts = "1700000000.123456 1.7000000001234567e+9 1700000000123456768 4611686018427387904 \
            9223372036854776000 0.30000000000000004 -1.2345678901234568e-5";
        for text in texts.split(' ') {
            assert_eq!(
                &format_score(parse_score(text.as_bytes()).unwrap())[..],
                text.as_bytes(),
                "{text}"
            );
        }
    }

    proptest! {
        #[test]
        fn formatted_score_parses_to_itself(score: f64) {
            prop_assert_eq!(parse_score(&format_score(score)), Some(score));
        }
    }
}
