//! One connection to the broker. It keeps no message: after a failure, the publisher reads the ledger again.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rumqttc::{
    AsyncClient, ConnectReturnCode, ConnectionError, Event, EventLoop, LastWill, MqttOptions, Packet, QoS,
    TlsConfiguration, TlsError, Transport,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::timeout;

use crate::MqttError;
use crate::messages::Message;
use crate::size_limit::SizeLimit;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECTION_TIMEOUT_S: u64 = 15;
const MAX_UNACKNOWLEDGED_COUNT: usize = 64;
const MAX_INCOMING_PACKET_BYTES: usize = 10 << 10;
const MAX_OUTGOING_PACKET_BYTES: usize = 64 << 20;

/// How to reach a broker.
pub struct BrokerOptions {
    /// `mqtt://HOST[:PORT]` or `mqtts://HOST[:PORT]`.
    pub url: String,
    /// The user name and the password.
    pub credentials: Option<(String, String)>,
    /// A PEM file with the trusted certificate authorities, or `None` for those of the system.
    pub ca_path: Option<PathBuf>,
    /// The client id, or `None` to derive one.
    pub client_id: Option<String>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Endpoint {
    pub host: String,
    pub port: u16,
    has_tls: bool,
}

/// No error quotes `url`, since it may contain a password.
pub(crate) fn parse_url(url: &str) -> Result<Endpoint, MqttError> {
    if url.contains('@') {
        return Err(MqttError::InvalidUrl(
            "it contains credentials, which belong in --username and --password-file",
        ));
    }
    let uri: http::Uri = url.parse().map_err(|_| MqttError::InvalidUrl("its syntax is wrong"))?;
    let (has_tls, default_port) = match uri.scheme_str() {
        Some("mqtt") => (false, 1883),
        Some("mqtts") => (true, 8883),
        _ => return Err(MqttError::InvalidUrl("its scheme is missing or unknown")),
    };
    if uri.path() != "/" || uri.query().is_some() {
        return Err(MqttError::InvalidUrl("it has a path or a query"));
    }
    let host = uri.host().filter(|host| !host.is_empty()).ok_or(MqttError::InvalidUrl("it has no host"))?;
    let port = match uri.port_u16() {
        Some(port @ 1..) => port,
        None if uri.authority().is_some_and(|authority| authority.as_str() == host) => default_port,
        _ => return Err(MqttError::InvalidUrl("its port is not a number from 1 to 65535")),
    };
    Ok(Endpoint { host: host.trim_matches(['[', ']']).into(), port, has_tls })
}

fn build_tls_config(ca_path: Option<&Path>) -> Result<ClientConfig, String> {
    let certificates = match ca_path {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .map_err(|error| format!("--ca-file {}: {error}", path.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        return Err("found no trusted certificate; pass a PEM file with --ca-file".into());
    }
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but builds much less C code than aws-lc-rs"
    )]
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .map_err(|error| error.to_string())?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

/// Returns the library's options. The broker publishes `will` when the connection ends.
pub(crate) fn build_client_options(
    options: BrokerOptions,
    endpoint: Endpoint,
    default_client_id: String,
    will: Message,
) -> Result<MqttOptions, MqttError> {
    let client_id = options.client_id.unwrap_or(default_client_id);
    let mut client_options = MqttOptions::new(client_id, endpoint.host, endpoint.port);
    client_options
        .set_keep_alive(KEEP_ALIVE_INTERVAL)
        .set_max_packet_size(MAX_INCOMING_PACKET_BYTES, MAX_OUTGOING_PACKET_BYTES)
        .set_last_will(LastWill::new(will.topic, will.payload, QoS::AtLeastOnce, will.is_retained));
    if let Some((username, password)) = options.credentials {
        client_options.set_credentials(username, password);
    }
    if endpoint.has_tls {
        let config = build_tls_config(options.ca_path.as_deref()).map_err(MqttError::InvalidOption)?;
        client_options.set_transport(Transport::Tls(TlsConfiguration::Rustls(Arc::new(config))));
    } else if options.ca_path.is_some() {
        return Err(MqttError::InvalidOption("--ca-file needs a URL with the scheme mqtts".into()));
    }
    Ok(client_options)
}

fn convert_error(address: &str, error: ConnectionError) -> MqttError {
    let address = address.into();
    let cause = match &error {
        ConnectionError::ConnectionRefused(
            ConnectReturnCode::BadUserNamePassword | ConnectReturnCode::NotAuthorized,
        ) => "it refused the login; check --username and the password".into(),
        ConnectionError::ConnectionRefused(code) if *code != ConnectReturnCode::ServiceUnavailable => {
            error.to_string()
        }
        ConnectionError::Tls(TlsError::Io(cause)) if cause.kind() != io::ErrorKind::InvalidData => {
            return MqttError::Unavailable { address, cause: error.to_string() };
        }
        ConnectionError::Tls(_) => error.to_string(),
        _ => return MqttError::Unavailable { address, cause: error.to_string() },
    };
    MqttError::Refused { address, cause }
}

/// Dropping it closes the socket without a DISCONNECT packet, so the broker publishes the will.
pub(crate) struct Connection {
    client: AsyncClient,
    event_loop: EventLoop,
    pub address: String,
}

impl Connection {
    pub async fn connect(options: &MqttOptions) -> Result<Self, MqttError> {
        let (host, port) = options.broker_address();
        let (client, mut event_loop) = AsyncClient::new(options.clone(), MAX_UNACKNOWLEDGED_COUNT);
        event_loop.network_options.set_connection_timeout(CONNECTION_TIMEOUT_S);
        let mut connection = Self { client, event_loop, address: format!("{host}:{port}") };
        connection.poll_event().await?;
        Ok(connection)
    }

    async fn poll_event(&mut self) -> Result<Event, MqttError> {
        self.event_loop.poll().await.map_err(|error| convert_error(&self.address, error))
    }

    fn build_error(&self, cause: String) -> MqttError {
        MqttError::Unavailable { address: self.address.clone(), cause }
    }

    async fn wait_for_acknowledgment(&mut self) -> Result<(), MqttError> {
        let acknowledgment = async {
            while !matches!(self.poll_event().await?, Event::Incoming(Packet::PubAck(_))) {}
            Ok(())
        };
        let result = timeout(ACKNOWLEDGMENT_TIMEOUT, acknowledgment).await;
        result
            .map_err(|_| self.build_error(format!("no acknowledgment within {ACKNOWLEDGMENT_TIMEOUT:?}")))?
    }

    /// Waits until at most `max_count` of `unacknowledged_count` messages remain.
    async fn wait_for_capacity(
        &mut self,
        unacknowledged_count: &mut usize,
        max_count: usize,
    ) -> Result<(), MqttError> {
        while *unacknowledged_count > max_count {
            self.wait_for_acknowledgment().await?;
            *unacknowledged_count -= 1;
        }
        Ok(())
    }

    /// Returns once the broker has acknowledged all `messages`, which `size_limit` may shorten.
    pub async fn publish_messages(
        &mut self,
        messages: Vec<Message>,
        size_limit: &mut SizeLimit,
    ) -> Result<(), MqttError> {
        let mut unacknowledged_count = 0;
        for mut message in messages {
            size_limit.shorten_message(&mut message);
            let (byte_count, Message { topic, payload, is_retained }) = (message.count_bytes(), message);
            let is_untried = size_limit.is_untried(byte_count);
            let max_count = if is_untried { 0 } else { MAX_UNACKNOWLEDGED_COUNT - 1 };
            self.wait_for_capacity(&mut unacknowledged_count, max_count).await?;
            let result = self.client.try_publish(&topic, QoS::AtLeastOnce, is_retained, payload);
            result.map_err(|error| self.build_error(error.to_string()))?;
            if is_untried {
                self.wait_for_acknowledgment()
                    .await
                    .inspect_err(|_| size_limit.record_failure(&topic, byte_count))?;
                size_limit.record_acknowledgment(byte_count);
            } else {
                unacknowledged_count += 1;
            }
        }
        self.wait_for_capacity(&mut unacknowledged_count, 0).await
    }

    /// Exchanges keep-alive packets for `duration`.
    pub async fn keep_alive(&mut self, duration: Duration) -> Result<(), MqttError> {
        let polling = async {
            loop {
                self.poll_event().await?;
            }
        };
        timeout(duration, polling).await.unwrap_or(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_urls_with_default_ports() {
        for (url, host, port, has_tls) in [
            ("mqtt://office", "office", 1883, false),
            ("mqtts://office/", "office", 8883, true),
            ("mqtt://[::1]:99", "::1", 99, false),
        ] {
            assert_eq!(parse_url(url).unwrap(), Endpoint { host: host.into(), port, has_tls });
        }
    }

    #[test]
    fn refuses_invalid_urls_without_quoting_them() {
        for url in [
            "",
            "secret:1883",
            "http://secret",
            "mqtt://",
            "mqtt://:1883",
            "mqtt://secret:0",
            "mqtt://secret:70000",
            "mqtt://office:secret",
            "mqtt://office/secret",
            "mqtt://user:secret@office",
        ] {
            assert!(!parse_url(url).unwrap_err().to_string().contains("secret"), "{url}");
        }
    }
}
