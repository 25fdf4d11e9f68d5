//! The connection loop on hyper, for comparison with the loop in `connection.rs`.

use crate::message::{Request, ResponseBuffer};
use crate::{Backend, Server};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use tokio::io::{AsyncRead, AsyncWrite};

impl<B: Backend> Server<B> {
    /// Serves a connection without timeouts or a memory limit, which favours hyper in the comparison.
    pub async fn serve_connection_with_hyper(&self, stream: impl AsyncRead + AsyncWrite + Unpin + 'static) {
        let service = service_fn(|request: http::Request<Incoming>| async move {
            let (parts, body) = request.into_parts();
            let body = Limited::new(body, crate::message::MAX_BODY_BYTES).collect().await?.to_bytes();
            let headers = parts.headers.iter();
            let headers: smallvec::SmallVec<[_; 16]> = headers
                .map(|(name, value)| httparse::Header { name: name.as_str(), value: value.as_bytes() })
                .collect();
            let find_header = |name| headers.iter().find(|header| header.name == name).map(|header| header.value);
            let request = Request {
                method: parts.method.as_str(),
                path_and_query: parts.uri.path(),
                headers: &headers,
                host: find_header("host").unwrap_or_default(),
                authorization: find_header("authorization"),
                target: find_header("x-amz-target").unwrap_or_default(),
                timestamp: find_header("x-amz-date").unwrap_or_default(),
                invocation_id: find_header("amz-sdk-invocation-id").unwrap_or_default(),
                retry_state: find_header("amz-sdk-request").unwrap_or_default(),
                body: &body,
                ..Request::default()
            };
            let mut buffer = ResponseBuffer::default();
            self.handle_request(&request, &mut buffer, tokio::time::Instant::now()).await;
            let response = http::Response::builder()
                .header(http::header::CONTENT_TYPE, http::HeaderValue::from_static(crate::message::JSON_CONTENT_TYPE))
                .header(const { http::HeaderName::from_static("x-amzn-requestid") }, 1_234_567_890_123_456_789_u64)
                .header(const { http::HeaderName::from_static("x-amz-crc32") }, 1_234_567_890_u32)
                .body(Full::<Bytes>::new(buffer.into_body()))?;
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>(response)
        });
        let stream = hyper_util::rt::TokioIo::new(stream);
        if let Err(error) = http1::Builder::new().auto_date_header(false).serve_connection(stream, service).await {
            tracing::debug!(%error, "an API connection failed");
        }
    }
}
