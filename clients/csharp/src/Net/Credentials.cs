using System.Formats.Asn1;
using System.Net.Security;
using System.Security.Authentication;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;

namespace Catena.Net;

/// <summary>The contents of the files for TLS, at one moment.</summary>
internal sealed class Credentials
{
    private const string OrganizationalUnit = "2.5.4.11";

    private readonly X509Certificate2Collection authorities = [];
    private readonly SslStreamCertificateContext own;

    public Credentials(Tls files)
    {
        try
        {
            authorities.ImportFromPemFile(files.CaFile);
            if (authorities.Count == 0) throw new CryptographicException("the CA's file has no certificate");
            X509Certificate2Collection chain = [];
            chain.ImportFromPemFile(files.CertFile);
            var leaf = X509Certificate2.CreateFromPemFile(files.CertFile, Input.Given("key file", files.KeyFile));
            // Windows does no handshake with a key that is only in memory.
            if (OperatingSystem.IsWindows()) leaf = new(leaf.Export(X509ContentType.Pkcs12));
            own = SslStreamCertificateContext.Create(leaf, chain, offline: true);
        }
        catch (Exception error) when (error is IOException or UnauthorizedAccessException or CryptographicException or ArgumentException)
        {
            throw Input.Invalid($"cannot use {files}: {error.Message}");
        }
    }

    public SslClientAuthenticationOptions Options()
    {
        var policy = new X509ChainPolicy { TrustMode = X509ChainTrustMode.CustomRootTrust, RevocationMode = X509RevocationMode.NoCheck, DisableCertificateDownloads = true };
        policy.CustomTrustStore.AddRange(authorities);
        return new()
        {
            EnabledSslProtocols = SslProtocols.Tls13,
            ClientCertificateContext = own,
            CertificateChainPolicy = policy,
            RemoteCertificateValidationCallback = CheckNode,
            // A resumed session would keep an old certificate in use.
            AllowTlsResume = false,
        };
    }

    /// <summary>The framework's own reader refuses a part of the subject that has several values.</summary>
    private static IEnumerable<string> UnitsOf(X500DistinguishedName subject)
    {
        for (var parts = new AsnReader(subject.RawData, AsnEncodingRules.BER).ReadSequence(); parts.HasData;)
        {
            for (var values = parts.ReadSetOf(); values.HasData;)
            {
                var value = values.ReadSequence();
                if (value.ReadObjectIdentifier() == OrganizationalUnit) yield return value.ReadCharacterString((UniversalTagNumber)value.PeekTag().TagValue);
            }
        }
    }

    /// <summary>The framework trusts only roots. A chain whose only fault is to lack one will do, if it passes through one of our CAs.</summary>
    private bool ReachesAuthority(X509Chain chain) =>
        Array.TrueForAll(chain.ChainStatus, one => one.Status is X509ChainStatusFlags.PartialChain or X509ChainStatusFlags.UntrustedRoot)
        && chain.ChainElements.Any(element => authorities.Any(ours => ours.RawDataMemory.Span.SequenceEqual(element.Certificate.RawDataMemory.Span)));

    private bool CheckNode(object sender, X509Certificate? certificate, X509Chain? chain, SslPolicyErrors errors)
    {
        if (errors != SslPolicyErrors.None && !(errors == SslPolicyErrors.RemoteCertificateChainErrors && ReachesAuthority(chain!)))
        {
            throw new AuthenticationException($"the server's certificate is not trusted: {errors} {string.Join(", ", chain?.ChainStatus.Select(one => one.Status) ?? [])}");
        }
        return UnitsOf(((X509Certificate2)certificate!).SubjectName).Contains("catena-node")
            ? true
            : throw new AuthenticationException("the server's certificate does not have the role node");
    }
}
