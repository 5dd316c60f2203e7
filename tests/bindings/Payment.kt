// Usage: create DIRECTORY NETWORK_FILE | pay DIRECTORY
// test_bindings.py registers both accounts and funds the payer between the two commands.

import java.io.File
import uniffi.septet_wallet.*

const val PASSPHRASE = "bindings test passphrase"
const val TIMEOUT_SECONDS = 600

fun createWallets(directory: String, networkPath: String) {
    val settings = NetworkSettings(File(networkPath).readText(), timeoutSeconds = TIMEOUT_SECONDS.toUInt())
    Wallet.create("$directory/payer", PASSPHRASE, settings, 3u).use { println(it.getAccount().accountKey) }
    Wallet.create("$directory/payee", PASSPHRASE, settings, 4u).use { println(it.getAccount().accountKey) }
}

fun syncUntil(wallet: Wallet, condition: (Balance) -> Boolean) {
    val startNanoseconds = System.nanoTime()
    while (!condition(wallet.sync())) {
        val elapsedSeconds = (System.nanoTime() - startNanoseconds) / 1_000_000_000
        check(elapsedSeconds < TIMEOUT_SECONDS) { "the balance is ${wallet.getBalance()} after $elapsedSeconds s" }
        Thread.sleep(100)
    }
}

fun <T> assertEquals(expected: T, actual: T) = check(expected == actual) { "got $actual, expected $expected" }

inline fun <reified E : WalletException> expectError(call: () -> Unit): E {
    val error = runCatching(call).exceptionOrNull()
    check(error is E) { "got $error, expected ${E::class.java.name}" }
    return error
}

fun makePayment(payer: Wallet, payee: Wallet) {
    syncUntil(payer) { it.isRegistered && it.available == 5000uL }
    syncUntil(payee) { it.isRegistered }
    val request = payee.createRequest(1250uL, "Käse 🧀", 86_400u)
    assertEquals(request, parseRequest(request.uri))

    val payment = payer.pay("order-1", request.uri)
    assertEquals(false, payment.wasAlreadyPaid)
    assertEquals(payee.getAccount().accountId, payment.entry.recipient)
    assertEquals(payment.copy(wasAlreadyPaid = true), payer.pay("order-1", request.uri))
    val conflict = expectError<WalletException.InvalidInput> { payer.pay("order-1", request.address, 1uL) }
    assertEquals("id_conflict", conflict.code)
    val refusal = expectError<WalletException.Refused> { payer.pay("order-2", request.address, 3751uL) }
    assertEquals("insufficient_funds", refusal.code)

    syncUntil(payee) { it.available > 0uL }
    val expected = payment.entry.copy(kind = EntryKind.RECEIVED, memo = "Käse 🧀", recipient = null, tag = request.tag)
    assertEquals(expected, payee.listHistory().last())
    assertEquals(1250uL, payee.verifyReceipt(payer.createReceipt(payment.entry.reference)).amount)
    println("payer=${payer.getBalance().available} payee=${payee.getBalance().available}")
}

fun main(arguments: Array<String>) {
    val (command, directory) = arguments
    if (command == "create") return createWallets(directory, arguments[2])
    val payer = Wallet.open("$directory/payer", PASSPHRASE)
    val payee = Wallet.open("$directory/payee", PASSPHRASE)
    makePayment(payer, payee)
    payer.shutDown()
    payee.shutDown()
}
