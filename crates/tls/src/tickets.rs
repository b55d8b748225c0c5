//! Session tickets that every gateway of a cluster can open, without shared state.
//!
//! A ticket is `period | salt | sealed session`. Its key is the HMAC of `period | salt` under a seed
//! from the cluster secret, so each key seals one ticket, and all keys change with the period.
//!
//! Invariant: only a TLS 1.3 session is sealed. A TLS 1.2 session contains the keys of its
//! connection, so the cluster secret would decrypt recorded traffic.

use std::time::{Duration, SystemTime};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use rustls::ProtocolVersion;
use rustls::server::ProducesTickets;

/// A ticket is accepted in its own period and in the two adjacent ones, which allows for clock skew.
const PERIOD: Duration = Duration::from_secs(6 * 3600);
const PERIOD_LENGTH: usize = size_of::<u64>();
const HEADER_LENGTH: usize = PERIOD_LENGTH + 24;

#[derive(Debug)]
pub struct TicketSealer(hmac::Key);

impl TicketSealer {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, seed))
    }

    fn derive_key(&self, header: &[u8; HEADER_LENGTH]) -> Option<(LessSafeKey, Nonce)> {
        let key = UnboundKey::new(&AES_256_GCM, hmac::sign(&self.0, header).as_ref()).ok()?;
        Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; _])))
    }

    fn seal_session(&self, session: &[u8], period: u64) -> Option<Vec<u8>> {
        let mut header = [0; HEADER_LENGTH];
        header[..PERIOD_LENGTH].copy_from_slice(&period.to_be_bytes());
        aws_lc_rs::rand::fill(&mut header[PERIOD_LENGTH..]).ok()?;
        let (key, nonce) = self.derive_key(&header)?;
        let mut sealed = session.to_vec();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).ok()?;
        Some([&header[..], &sealed].concat())
    }

    fn open_ticket(&self, ticket: &[u8], current_period: u64) -> Option<Vec<u8>> {
        let (header, sealed) = ticket.split_first_chunk::<HEADER_LENGTH>()?;
        if u64::from_be_bytes(*header.first_chunk()?).abs_diff(current_period) > 1 {
            return None;
        }
        let (key, nonce) = self.derive_key(header)?;
        Some(key.open_in_place(nonce, Aad::empty(), &mut sealed.to_vec()).ok()?.to_vec())
    }
}

/// Returns the negotiated version of a session. rustls tells a ticket producer nothing else about
/// the connection, and encodes a session as a flag, an optional server name and then the version.
fn parse_session_version(session: &[u8]) -> Option<ProtocolVersion> {
    let remainder = match session {
        [0, remainder @ ..] => remainder,
        [1, name_length, remainder @ ..] => remainder.get(usize::from(*name_length)..)?,
        _ => return None,
    };
    Some(u16::from_be_bytes(*remainder.first_chunk()?).into())
}

fn is_tls_13_session(session: &[u8]) -> bool {
    parse_session_version(session) == Some(ProtocolVersion::TLSv1_3)
}

fn get_current_period() -> Option<u64> {
    Some(SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs() / PERIOD.as_secs())
}

impl ProducesTickets for TicketSealer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        PERIOD.as_secs() as u32
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.seal_session(
            Some(session).filter(|session| is_tls_13_session(session))?,
            get_current_period()?,
        )
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.open_ticket(ticket, get_current_period()?).filter(|session| is_tls_13_session(session))
    }
}

#[cfg(test)]
#[test]
fn ticket_opens_only_unaltered_with_the_same_seed_in_an_adjacent_period() {
    let ticket = TicketSealer::new(&[1; 32]).seal_session(b"session", 10).unwrap();
    let sealer = TicketSealer::new(&[1; 32]);
    assert_ne!(
        sealer.seal_session(b"session", 10).unwrap()[HEADER_LENGTH..],
        ticket[HEADER_LENGTH..]
    );
    for period in 8..=12 {
        let expected = (9..=11).contains(&period).then(|| b"session".to_vec());
        assert_eq!(sealer.open_ticket(&ticket, period), expected, "period={period}");
    }
    assert_eq!(TicketSealer::new(&[2; 32]).open_ticket(&ticket, 10), None);
    for index in 0..ticket.len() {
        let mut altered = ticket.clone();
        altered[index] ^= 1;
        assert_eq!(sealer.open_ticket(&altered, 10), None, "index={index}");
        assert_eq!(sealer.open_ticket(&ticket[..index], 10), None, "index={index}");
    }
}
